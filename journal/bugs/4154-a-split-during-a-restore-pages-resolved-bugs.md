# 4154. A split during a restore pages resolved bugs

Found by a model that tested from outside. If the restore's node is cut off midway, the restore exits 0, and 30 s later the majority serves its half
as current and pages resolved bugs.

**Steps:** three nodes. Bugs are paged, resolved, exported and dropped. Restore through one node, which is cut off between two pieces. Heal 40 s
later.

**Right:** no page. The restore was never stopped.

**Promise:** a restore "holds back every node's reads and streams" (docs/operations.md); cutting off a node never costs a right answer.

**Cause:** holds.Advance forgets a hold that is not renewed, though the node knows that it has a part. SetHold and the tool say nothing when the
release reaches nobody.

**Fix.** A hold is now [a fact that every node saves](../design/holding-reads-for-a-restore.md), and a node ends it only once it has all of the restore. The test is `TestAHoldLastsUntilItsRestoreHasEnded`.

Topic: Backups and exports
