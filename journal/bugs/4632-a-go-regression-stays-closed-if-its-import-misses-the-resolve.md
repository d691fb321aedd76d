# 4632. A Go regression stays closed if its import misses the resolve

Found by a model that tested from outside. It is the rest of [3003](3003-a-go-regression-in-a-newer-build-stays-resolved.md). A panic of fixed code is imported before a backdated resolve is made, or on a node that is cut off from it. The bug stays closed until the log is imported again.

**Cause.** The import decides once whether a panic is a new run, by the resolve that its node has then.

**Fix.** The second run is named by the line numbers, and not by the resolve. A panic gets it if those differ from all that the node holds, and its code was built after one of those was imported.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestScripts/import-rerun`.

**What is left.** A node that lacks the old report too cannot compare them, and only importing again mends that.

Topic: Importing
