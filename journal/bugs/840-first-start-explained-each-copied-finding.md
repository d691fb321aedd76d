# 840. A pager's first start explained each finding that got a copy

**Found by** a model that tested the fix for [763](763-from-now-heeded-later-retractions.md), which caused it. 50,000 findings stood at 2, and an agent published a copy of each during the wait. The first page of `--from now` took 44 s, for 1.9 s before.

**Cause.** Any later statement made the pager ask for the finding's explanation. One that leaves `last_at` as it is can only matter to `--open` or `--min-cited`, and the fix had dropped that condition.

**Fix.** The condition is back (`pager/fromnow.go`). The first page takes 3.3 s, for 1.7 s before 763's fix on the same node. The rest is the list of the later claims.

**Test.** `TestFromNowMakesNoCallForEachCopyOrAncestor` counted 106 calls for 100 findings without it, and allows 20.

Topic: Watches and the pager
