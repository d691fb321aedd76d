# 4241. A resolve that closed nothing pages again

Found by a model that tested from outside. A pager pages an open bug a second time, under a new number, after a resolve that closed nothing.

**Steps:** `watch --open --state` pages a bug. An agent resolves it, dated by a fix that is older than both sightings, so its open count stays 2. The
running pager rightly says nothing. Later the pager is stopped, unrelated claims expire, the node restarts, and the pager is started.

**Right:** no second report, as with de97a1f.

**Promise:** "Started again, on any node, it reports only what rose or fell meanwhile." (watch --help)

**Cause:** nextNews (tools/notify/news.go) now takes any resolved_at later than the last report's for a regression, even one from before every claim
that it reported, and even one that came while it was in step with the watch, which would have told of a fall. Every start afresh reaches this.

**Fix:** a resolve that is all that has come since the report is no regression, since nothing can have reopened the bug. If sightings came too, the
pager still cannot tell, and repeats the page: that is what is left of [409](409-open-pager-pages-with-no-rise.md).

**Test:** `TestAResolveThatClosedNothingAndCameAloneIsNoRegression`, which failed before.

Topic: Watches and the pager
