# 5152. A full node stays full if its commit does not fit

Found by a model that tried to break the fix of 4015. Seven tenths of a full node's claims had expired, and 30 s later it still gave 507, in 3 runs of 9. Before that fix it did so in 2 of 4.

**Cause,** by a trace of each try to take back room. An index shrinks only after a commit, and that writes the dropped claims' entries too.
With 75,000 of 90,605 claims dropped it needed about 9 MB, and 7.9 MB were free for good. A new index would have taken 1.5 MB, but the rebuild of
[4015](4015-a-full-node-stays-full-after-nine-tenths-have-expired.md) waited for a shrink to fail, and none was ever reached. A set-up with a packed log and a larger uncommitted index showed that in 5 runs of 6.

**Fix.** The store notes how many claims had been dropped at its last commit. If commits find no room, and it has since dropped more claims than it holds, it rebuilds.
That ends cursors, as a restart in that state also does. The limits of 4015 stand: ten tries in a row, and at most 400,000 claims.

**Weighed.** Treating any failed commit as a failed shrink. The estimate of the new index's size would count the uncommitted part by its memory, which was 2.6 times its size on the disk.

**What was no bug.** "Drops no more" was the policy: it keeps the whole step of its newest claims, which in so quick a burst had up to 13,000 lone ones. What it kept then left less than the headroom on a disk of 11 MB.
In one more run of eight the index did shrink, but to 3.5 MB where a new one took 1.8, and that too left the node 1.3 MB short of its headroom. Nothing rebuilds for that.

**Test.** `TestAnIndexWhoseCommitFindsNoRoomIsRebuiltOnceMostOfItIsDead`.
With the fix undone at cd7f4c3e, it failed.

Topic: Expiry
