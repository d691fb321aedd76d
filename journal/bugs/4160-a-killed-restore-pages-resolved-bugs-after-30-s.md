# 4160. A killed restore pages resolved bugs after 30 s

Found by a model that tested from outside. As 3252, 30 s later: once a restore is killed, the lab serves its half as the present state at full
coverage, with no warning, and resolved bugs page.

**Steps:** three nodes. Bugs are paged, resolved, exported and dropped. Kill a restore between two pieces. Run it again 35 s later.

**Right:** no page.

**Promise:** "Nothing is told of it until it is whole" (3252). The manual now admits this case.

**Cause:** the hold lapses, and the restore sends a finding's witnesses and its resolve in different requests.

**Fix.** A hold is now [a fact that every node saves](../design/holding-reads-for-a-restore.md). It lasts until the restore is run again or abandoned. The tests are `TestAStoppedRestoreHoldsReadsUntilItIsRunAgain` and the script `restore-abandon`.

Topic: Backups and exports
