# 4271. A heal during a restore is taken for history

Found by a model that tried to break the second round of fixes, before any release had them. A bug that was confirmed and resolved on a cut-off node never reaches a watch, if that node heals during a restore. The last release tells of it.

**Cause.** `isHistory` takes those claims for the restore's. The rule stays, since without it a restore pages every resolved bug.

**Fix.** A [hold](../design/holding-reads-for-a-restore.md) records the span of the clocks that its restore brought. A watch passes over a finding only if what it gained from each node lies in that span.
A cut-off node's bug is still passed over if it was confirmed and resolved within that very span, and its node heals during the restore.

**Test.** `TestAWatchPassesOverOnlyTheFixedBugsOfARestore`.
