# 3252. A restore pages bugs that were resolved

Found by a model that tested from outside. Ten fixed bugs were paged again as the lab's present state, since reads and watches saw each step of a restore.

A restore now [holds back the lab's reads](../design/holding-reads-for-a-restore.md), and that entry says what is left. The tests are `TestReadsWaitUntilARestoreIsWhole`, `TestANodeAnswersOnlyBeforeARestoreOrWithAllOfIt`, `TestAHoldLastsUntilItsRestoreHasEnded` and `TestAWatchPassesOverOnlyTheFixedBugsOfARestore`.

Topic: Backups and exports
