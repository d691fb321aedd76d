# 4632. A Go regression stays closed if its import misses the resolve

Found by a model that tested from outside. It is the rest of [3003](3003-a-go-regression-in-a-newer-build-stays-resolved.md). A panic of fixed code is imported before a backdated resolve is made, or on a node that is cut off from it. The bug stays closed until the log is imported again.

**Cause.** The import decides once whether a panic is a new run, by the resolve that its node has then.

**Not fixed yet.** Deciding by `--built-at` alone needs no resolve, and [invented regressions](../design/dating-runs-and-builds.md). Left to try: name the second run by the line numbers, and give it whenever those differ from all that the lab holds.
That also raises the counts of findings with no resolve, and every such import would have to read its finding.

Its case is `test/open/4632-a-go-regression-stays-closed-if-its-import-misses-the-resolve.py`.
