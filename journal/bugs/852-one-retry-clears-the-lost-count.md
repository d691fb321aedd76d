# 852. One retry let new claims make up for lost ones

Found by a model that tested the fix for [198](198-a-claim-dated-ahead-locks-the-export.md), which caused it.

**How it showed.** Every disk was lost, and nothing restored. An agent with a fast clock retried its last publish. After 250 new claims, two nodes of three exported, with 200 claims lost.

**Cause.** The return of the latest claim was taken as proof of a restore, and every claim dated before it then counted as one that was back.

**Fix.** A claim that may be new counts only together with one from before the refill. A restore brings those, and a retry does not.

**Test.** Without the fix, `TestOneClaimThatIsDatedAheadLetsNoNewOnesMakeUpForTheRest` got 0 lost for 22. The first case passes.

**Cost.** `flushed` is 9 bytes longer.

**What was left.** If most lost claims are still dated ahead when the node catches up, a whole restore leaves `export` refused until a start with `--assume-ready`, as before 198's fix.
By reading, if the latest and half of the rest come back, new claims dated before the latest can make up for the other half. A count cannot tell them apart: that takes the lost ids.

**Closed** by deleting the count: [a finished restore clears one flag](../design/founding-a-lab.md), however its claims are dated.

Topic: Backups and exports
