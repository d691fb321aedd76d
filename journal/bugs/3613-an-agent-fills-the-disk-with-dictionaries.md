# 3613. An agent fills the disk with dictionaries

Found by a model that tested from outside. 96 small claims took 384 MiB, and were charged to nobody.

The fix and the test are those of [3611](3611-an-agents-dictionaries-kill-the-node.md).

Topic: The store
