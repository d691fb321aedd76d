# 4186. A restart between a total's rounds leaves a disk full

Found by a model that tested from outside. All nodes restarted after the first cut under a total of 300. All 1,200 claims stayed. No release had this.

**Cause.** The second round needs to know how many claims the first kept, which was only in memory.

**Fix.** The manifest keeps that number, with the cut that it is of.

**Test.** `TestATotalsRoundsGoOnAfterARestart`.
