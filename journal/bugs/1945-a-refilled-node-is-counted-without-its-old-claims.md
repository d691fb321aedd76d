# 1945. A refilled node is counted as connected without all that it had acknowledged

Found by the simulation: `TestALostDiskMakesNoMajorityWithNodesThatWereDown`, on seed 21024.

`synced_at` promises all that the connected nodes acknowledged before it. A node that has lost its disk vouches for itself again once it is in sync with a majority.
If the second copy of one of its last claims is only on a node outside that majority, answers count it and lack the claim. Nothing is lost, and `connected` is below `roster` meanwhile, since the holder is not counted.
On that seed the holder was just starting. In the case it stays down, and the claim is lacking for as long.

The node cannot tell this history from one in which it published nothing. To keep the promise, it would have to stay out of `connected` until it has met every other node, while still counting towards the 45%.
That needs a new flag on each watermark, which we have not built.

We first took the check to be wrong, and excused such a claim while none of its holders was covered. The reference says what the check did, so we put the check back.

## Since then

The flag is built: a refilled node is left out until it has met all. Test: `TestARefilledNodeIsNotCountedUntilItHasMetItsKeeper`. See [the design](../design/counting-only-on-evidence.md).

Topic: The mesh
