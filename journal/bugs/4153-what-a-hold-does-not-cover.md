# 4153. Half of a restore is still served after some faults

Found by a model that tested the fix for [3252](3252-a-restore-pages-resolved-bugs.md) from outside. The faults are a lone node's restart (4153), a split (4154, 4157), a node of the last release (4158), and a killed restore that is not run again within 30 s (4160).

**Cause.** A hold was a lease in memory.

**Fix.** It is now [a fact that every node saves](../design/holding-reads-for-a-restore.md), which no time ends. The tests are `TestAStoppedRestoreHoldsReadsUntilItIsRunAgain` and `TestAHoldLastsUntilItsRestoreHasEnded`.

Topic: Backups and exports
