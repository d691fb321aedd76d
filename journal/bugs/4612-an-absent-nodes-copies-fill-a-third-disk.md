# 4612. An absent node's copies fill a third disk

Found by a model that tested from outside, in the fix for [862](862-old-pending-claim-of-a-node-that-is-down.md). A node with 32 MB pending was down for 20 s, and a third with 20 MiB free then gave 507.

**Cause.** Only the pool's budget bounded the further copies. We had listed that as a cost.

**Fix.** A Confirm marks them as surplus, and a node takes those only with 64 MiB free beyond its headroom. Their holder's gauge counts them meanwhile. An earlier release ignores the mark.

Test: `TestAnAbsentNodesCopiesFillNoDisk`.

Topic: The store
