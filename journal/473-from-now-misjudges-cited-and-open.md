# 473. `--from now` misjudges `--min-cited` and `--open` after waiting for its node

Found by a model that read the fixes and tried to break them, at 66d836f. A pager's node was down at its first start. With `--min-cited`, a finding that was derived during the wait was never reported.
With `--open`, a regression that already stood was paged.

The fix for 401 works out what stood at the start from each origin's first claim, which tells `count` but neither of those numbers. A right answer needs the finding's claims.

**It is open.** Its case is in `test/open`. No fix has been tried.
