# 473. `--from now` misjudged `--min-cited` and `--open` after waiting for its node

**Found by** a model that read the fixes and tried to break them.

**How it showed.** A pager's node was down at its first start. With `--min-cited`, a finding that was derived during the wait was never reported. With `--open`, a regression that already stood was paged.

**Cause.** The fix for [401](401-from-now-and-a-node-that-is-down.md) worked out what had stood from each origin's first claim, which tells `count` but neither of those numbers. It also looked again only if `last_at` had
moved, which a borrowed derivation does not do. Nor does the retraction of a resolve, which was missed too.

**Fix.** The pager reads the finding's claims (`pager/asof.go`). `cited` is the origins at or beneath those from before the start. `open_count` follows the node's rule on them: a conclusion is as late as its newest root,
and a run as its first report.

**What did not work.** The time of each standing claim alone takes an old log that is imported again for a regression, and would then skip the true one. Listing all the lab's claims since the start finds every touched
finding in one pass, but that is 80,000 for each minute of the wait.

**Test.** `TestFromNowKnowsWhatWasCitedAndOpenAtItsFirstStart`, on nine findings of a real node. Without the fix it paged neither of two that were newly cited, missed the retracted resolve, and paged two old regressions.

**Cost.** Once, at the first start, and only with these two flags: a call for each listed finding that has more statements than witnesses, and the claims of those that were touched. The rule of `open_count` is now in two places.

Topic: Watches and the pager
