# 3350. One job counts twice through conclusions

Found by a model that tested from outside. One job makes `exploitable` count 2 when an agent concludes it from a copy of the job's log, which the node
itself calls a copy.

**Steps:** Ann imports her job's two logs of one crash with --run job-17. Bob imports the second log, and is told that it is a copy. Ann derives
"exploitable" from her first log, and Bob from his copy. Nothing but job-17 has ever seen the crash. Forty logs and forty copiers make it 40. One log
is enough if Ann observes "exploitable" with --run job-17 in place of deriving it.

**Right:** "exploitable" has a count of 1, as "reported" has, and as it has when both happen to conclude from the same log.

**Promise:** "All the files with one `--run` count once, and others who import them afterwards add nothing." (docs/import.md) "Di concludes it from a
crash in that report. That run is already counted." (docs/concepts.md). "Whoever then gives `log-a` as a `run` has a copy of the job"; "two origins
never stand on that run alone" (docs/reference/counting.md).

**Cause:** counting/acts.go, tie, knows only the ties of the roots beneath the finding's own claims. Bob's root has the bare hash as its run, and the
claim that ties that hash to job-17 is in "reported", where the count of "exploitable" never looks.

**Fix.** From feature level 4 on, a root that is a copy in its own finding is no ground for a conclusion.
See [judging a root in its own finding](../design/judging-a-root-at-home.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a job's logs are copied".

Topic: Counting
