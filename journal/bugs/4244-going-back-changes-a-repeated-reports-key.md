# 4244. Going back changes a repeated report's key

Found by a model that tested from outside. A report that is under way when the pager goes back to de97a1f comes again under another ECHOMEM_REPORT, so
the receiver pages twice.

**Steps:** kill `watch --state --exec` during a report. Start de97a1f's pager on the same file.

**Right:** the repeat has the same key, or the old pager refuses the file.

**Promise:** a report that is made again keeps its key, which the recipe sends as Idempotency-Key (docs/operations.md).

**Cause:** keyOf (tools/notify/pager.go) adds a digest to the key if the file has "digests". de97a1f ignores that field, and makes the key without it.

**Not fixed yet.** Left to try: write the state file so that the last release refuses it while a report is under way.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Watches and the pager
