# 3012. A copy with an older `--built-at` closes a regression

Found by a model that tested from outside. A later copy of a regression's log, imported with an older --built-at, closes the regression.

**Steps:** a bug is resolved. Ann imports a crash of newer code with its --built-at, and the open count is 1. Cy, whose checkout is older and who
always gives its time, imports Ann's log.

**Right:** the open count stays 1, since Cy's claim is a copy that does not stand. It falls to 0, and `explain` says "not seen since". With Go's
panics or stackless UBSan no copying is needed: an old build's own crash may have the same run.

**Promise:** "If Cy imports Ann's log, that is a copy, and adds nothing" (docs/tutorial.md). "A root with a `run` is as late as that run's first
report", where "'Earlier' and 'first' go by id" (docs/reference/counting.md).

**Cause:** internal/counting dates a run by the least time of its reports, and not by the first of them.

**Fix.** From feature level 4 on, a run has the time of its first claim that is not withdrawn.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a regression is copied with an older build".

Topic: Counting
