# 4271. A heal during a restore is taken for history

Found by a model that tried to break the second round of fixes, before any release had them. A bug that was confirmed and resolved on a cut-off node never reaches a watch, if that node heals during a restore. The last release tells of it.

**Cause.** `isHistory` takes those claims for the restore's. The rule stays, since without it a restore pages every resolved bug.

**Fix.** A [hold](../design/holding-reads-for-a-restore.md) records the span of the clocks that its restore brought. A watch passes over a finding only if what it gained from each node lies in that span.
A bug that was confirmed and resolved within that very span was still passed over (4271b). For a node that heals, the span now [ends at its watermark](../design/holding-reads-for-a-restore.md#which-claims-may-be-live).

**Test.** `TestAWatchPassesOverOnlyTheFixedBugsOfARestore` and `TestAWatchTellsOfABugFromANodeThatHealedDuringARestore`.

**What is left (4271c).** The bug is missed if the watch's node restarts during the split, or if all its claims are dated before that began.

**An attempt.** We built a ready node that takes a missing watermark for the earliest, so that only expired claims of a returning node pass for restored ones. The case then held.
But after a loss every node has restarted. With the bugs' own node returning during the restore, 10 of 10 resolved bugs were paged again, where now none is. In a large lab some machine is always returning, so it was not kept.
Left to try: save the watermarks across a restart.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Backups and exports
