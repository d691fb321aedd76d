# 504. A node avoided a healthy peer for a stall of its own disk

Found by a model that tested the mesh. One node of two had its file system frozen. It logged "a peer misbehaved", and the digests were equal only over 60 s after the thaw.

**Cause.** A pull that brought nothing for 20 s shunned its peer for a minute, even when the blocks had come and the node's own store had not taken them.

**Fix.** Since 8ea00bc such a pull only drops its link. `TestAPullThatADiskHoldsUpIsNotBlamedOnThePeer` shows that. No other call of `Shun` depends on time.

**Why it stayed on the list.** Its case still failed with "the same 1749 claims on all nodes: not within 80 s", which was read as slow agreement on a crowded machine. That guess was wrong.
Printing the answers showed equal digests within 2 s of the thaw, over 5 claims: the healthy node had refused the other 1,744 with 429, and the case waited for them. That is
[bug 516](516-one-stalled-disk-of-two-refuses-all-publishes.md), which has taken over the case. In a build that refused none, all the claims were on both nodes 0.2 s after the thaw.

`TestANodeAgreesSoonAfterItsDiskHasStalled` now stalls each disk of a lab of two and of three under load, for 25, 45 and 70 s, and allows 5 s to agree.

Topic: The mesh
