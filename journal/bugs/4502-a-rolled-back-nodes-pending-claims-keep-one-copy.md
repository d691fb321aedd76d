# 4502. A rolled-back node's pending claims keep one copy for good

Found by a model that tested from outside. A node gave 202 `pending` with two copies, and was put back to an image from the same epoch. Every gauge was 0, and the holder's later loss of its disk took the claim.

**Cause.** Only a disk that is known to be old reclaims, and a holder left each copy to its claim's node.

**Fix.** A holder asks each new process of that node about its copies, by the inquiry of [3524](3524-a-holder-that-slept-says-pending-for-good.md), and answers for those that the node lacks.
A purge must not be undone by that, so a store writes down the latest clock that it has purged, and names only later claims. That note is rolled back with the pool.

A reclaim after every reboot was not built. After a power cut it would be 800 times 799 links, where this takes one for each holder and node with a pending claim between them.

**Tests.** `TestAHolderCopiesWhatARolledBackNodeHasLost` and `TestOnlyWhatWasNeitherPurgedNorHasLapsedIsUnexplained`.

**Cost.** A node with a pool reads it again when any node restarts, at most once a second, or once in 13 s with 800,000 claims. A purge under an earlier release left no note, so copies that it missed on other nodes may come back once.

**What is left.** A lost claim is passed over if it is from before the horizon, or is dated before one that its node has purged.

Topic: The mesh
