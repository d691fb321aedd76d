# 5113. A node that was cut off for a restore misses a backdated bug

Found by a model that tried to break a fix of [4157b](4157-a-node-that-was-cut-off-for-a-restore-pages-its-history.md), before any release had it. Its pager said nothing of a bug that others had confirmed and resolved with yesterday's date.

**Cause.** The node took each claim that was dated before its watermarks for a restored one.

**Fix.** That rule is undone, since a missed page is worse than a repeated one.

**Test.** `TestOnlyClaimsFromBeforeASplitPassForRestoredOnceItHeals`.

Topic: Backups and exports
