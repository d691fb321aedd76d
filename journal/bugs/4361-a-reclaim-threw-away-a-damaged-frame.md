# 4361. A reclaim threw away a damaged frame

A model found it by reading [every place that deletes a file](../design/what-each-deleted-file-rests-on.md). If a reclaim was the first to meet a flipped bit, a lab of one lost the whole frame.

**Cause.** It copied what it could read, and deleted the file.

**Fix.** Only the mender replaces a damaged file.

**Test.** `TestAReclaimThrowsAwayNoClaimThatCouldBeSalvaged`, which failed before the fix.

Topic: The store
