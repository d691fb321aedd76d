# 4163. A torn snapshot of an old node still reopens a bug

Found by a model that tested from outside. As 4072, through a node of de97a1f: the torn snapshot is still written. After the advised --assume-expired,
a restore exits 0 and reopens the fixed bug.

**Steps:** those of 4072, with this build's tool and a node of de97a1f. The torn run fails. Do as it says: upgrade the node, and run with
--assume-expired. Lose the disk, and restore.

**Right:** the finding is gone, or its open_count is 0. In the control the drop comes after the run.

**Promise:** "Ids, origins, counts, revocations and policies come back as they were" (docs/operations.md).

**Cause:** run.settle mends a tear only if the next pass is proven. Without a bookmark that pass keeps the witnesses as Lacking, and calls the
snapshot Steady.

**Fix.** A node that places no bookmark [proves expiry by its open store](../design/lost-or-expired.md), so the next pass mends the tear. A run that can prove nothing, on any release, starts over from the last snapshot after a drop.
The tests are `TestANodeWithNoBookmarksProvesExpiryUntilItRestarts` and `TestNoDropCutsAcrossASnapshotThatLacksClaims`.

Topic: Backups and exports
