# K43. A starved heal receives too many bytes (open)

`TestHeal/tree` [failed 37 of 45 runs on starved cores](../design/giving-up-on-the-wrong-peer.md), since a node received over 1.5 times the bytes that it lacked.

It still does. At fdd3cf9e, with its 16 nodes on one core, a node received 1.57 times. No fix has been tried.

Its case is `test/open/long/K43-a-starved-heal-receives-too-many-bytes.py`.

Topic: Tests
