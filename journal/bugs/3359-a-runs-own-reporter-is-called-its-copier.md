# 3359. A run's own reporter is called its copier

Found by a model that tested from outside. Agents that conclude from their own crashes are dismissed as copiers, if somebody who copied their logs
concluded first.

**Steps:** Bob and Cy each crash the program, and import their own logs. Ann imports both logs, is told that they are copies, and derives
"exploitable" from the two. Then Bob and Cy each derive "exploitable" from their own observation.

**Right:** "exploitable" counts 2, as "reported" does, and as it does if Ann concludes last. It counts 1, that one is Ann, who ran nothing, and Bob
and Cy are told that they copied her. So the default pager stays silent.

**Promise:** a conclusion stands unless "it only copies a run that another origin reported first" (docs/concepts.md); they reported their runs first.
"If a real second finding is dismissed as an echo, it misses real exploits." (the project's aims). docs/reference/counting.md's rule allows it, so the
pages disagree.

**Cause:** counting/runs.go, judge, gives a run to the first claim that uses it in the finding that is counted, though that claim's root is a copy in
its own finding. As in 3350, the roots' own finding is never asked.

**Fix.** From feature level 4 on, a conclusion from copies does not stand, and uses no run.
See [judging a root in its own finding](../design/judging-a-root-at-home.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "a copier concludes first".

Topic: Counting
