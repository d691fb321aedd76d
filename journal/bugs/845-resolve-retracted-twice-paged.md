# 845. `--open --from now` paged a finding whose resolve was retracted twice

**Found by** a model that tested the fix for [763](763-from-now-heeded-later-retractions.md); the bug is older. A resolve was retracted before the pager's first start, and again during its wait for the node. The finding had been open all along, and was paged.

**Cause.** Any retraction after the start made the pager take the resolve as in force at the start.

**Fix.** Not if it also has one from before (`pager/asof.go`). It costs nothing.

**Test.** The finding "f reopened" in `TestFromNowKnowsWhatStoodBeforeLaterRetractions`, which was paged without it.

Topic: Watches and the pager
