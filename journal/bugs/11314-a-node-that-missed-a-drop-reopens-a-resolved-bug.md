# 11314. Under a total, a node that missed a drop, or a restore, can bring back sightings from before the far horizon, and so reopen a resolved bug

A model found this on real processes. It is open. [Its case](../../test/open/11314-a-node-that-missed-a-drop-reopens-a-resolved-bug.py) is expected to fail.

All ten nodes hold a bug's 20 old witnesses and one new one. One node is down while a total leaves 8 of the old, and the lab then resolves the bug.
When that node starts again, 8 of the expired witnesses return everywhere, and the bug is open with a count that pages.

**Promise:** all nodes drop the same claims, and "a drop is never undone"; docs/expiry.md lets an expired claim return if the absent node had cited it, or its finding
is reported again. Here nobody has cited it or seen the bug: the resolve itself brings them back. (docs/reference/counting.md says "joins its finding", which a resolve may be said to do.)

**Cause:** internal/counting/reasons.go:Witnesses, and without a total closers.go:Reopeners. The node marks for the cut that it missed with a resolve that came after that cut,
and so could not list what had gone. It takes those for regressions, and keeps them.

**Fix:** in a strict marking, keep no old sighting for being open under a young resolve, unless it was signed on this node.
With CONTROL no node is down. HOW=plain has no total, and one witness whose middle sighting returned below level 6.

Topic: Expiry
