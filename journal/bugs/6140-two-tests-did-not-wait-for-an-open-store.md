# 6140. Two tests did not wait for an open store

Found by a model that ran the tests of real processes many times on busy cores. Neither showed a fault of the product.

A node listens before it has opened its store, and refuses calls meanwhile. A command tries again for 3 s. Two tests ran a command
straight after a start, so they failed if the store took longer than that to open.

| Test | Failed on busy cores | With the opening delayed by 4.5 s | Change | Delayed, after the change |
| --- | --- | --- | --- | --- |
| `TestTheAPIOverTLS` | 1 of 36 | 1 of 1 | It waited for a handshake, and now for a status. | 0 of 5 |
| `TestNowFreesAFullDiskForGood` | 1 of 27 | 1 of 1 | It waits for a status before `drain`. The node may still be catching up. | 0 of 5 |

Their assertions are unchanged. To find others of the kind, we ran 188 more tests of that package against the delayed program, and all passed.
Those under a recorded load were left out, as were those that edit the program.

The other failures in these runs came while the disk and the cores were full, and stores took up to 9 s to open: publishes got 202 for want of a second
copy in 2 s, and lists were refused as too slow. Those answers are right, and the tests stay as they are.

Topic: Tests
