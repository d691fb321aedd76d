# 3353. A conclusion from an old log reopens a fixed bug

Found by a model that tested from outside. Logs from before a resolve reopen "exploitable", and page, when other agents import them again and conclude
from them.

**Steps:** Ann's two runs give two logs, which she imports. She observes "exploitable", and after the fix both findings are resolved. Then Bob and Cy
each import one of the old logs, are told that it is a copy, and derive "exploitable" from it. Nobody has run anything since the fix.

**Right:** the open count of "exploitable" stays 0, as that of "reported" does, and as it does if Ann concluded it from those logs.

**Promise:** "An old log that is imported again reopens nothing." (docs/triage.md). docs/reference/counting.md dates a run by its first report
"beneath the finding's standing claims and copies", which allows it, so the two pages disagree.

**Cause:** counting/resolves.go, lateness, dates a root's run only by the claims of the finding that is counted. The run's first report is in
"reported".

**Fix.** From feature level 4 on, a root is judged and dated among the observations of its own finding.
See [judging a root in its own finding](../design/judging-a-root-at-home.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a conclusion from a copy of an old log".

Topic: Counting
