# 4245. A copy of a renamed Go panic counts anew

Found by a model that tested from outside. A copy of a Go panic that de97a1f imported counts anew, since the crash has a new subject: one agent's two
runs give a count of 2.

**Steps:** a Go program panics in a method that encoding/json calls. Agent 0 imports the log with de97a1f. After the upgrade agent 1 imports a copy of
it, and agent 0 imports the log of a second run. It needs go.

**Right:** no count above 1, as with either release alone.

**Promise:** "One report counts once, however many agents import it." (import --help).

**Cause:** 1d3b1965 keeps the run but changes the subject, for panics below a standard package's callback, under singleflight, or in a range's body.
Runs are compared within a finding, so the copy is the first in the new one. The changelog names new subjects only for Go crashes in closures.

**Fix.** The import also works out each Go report's former name. Where that differs, it reads the former finding, and sends there each run that the finding already has. The claim is then a copy. New runs get the new subject.
It goes by run and not by fault, since one bug had a name for each path through `encoding/json`, and a run sent to the wrong one would count.

**What was weighed.** Undoing the new names brings back 3054 and 3057. Skipping a known run would dismiss an agent that got the same bytes itself and says so with `--run`.

**Tests.** `TestACopyOfAReportThatIsStoredUnderOtherNamesAddsNothing`, which runs de97a1f, and `TestAGoCrashHasTheNameThatStoredFindingsMayHave`.

**Cost.** Each import reads such a finding's claims once. `--dry-run` shows only the new subject. The copy still goes to the new finding if the original has not reached the node, or if de97a1f imports second. So upgrade the agents that import together.

**An attempt at the rest (4245b), which failed.** We had the import publish each such report under both names, so that the old command's copy meets its original. The case held, with counts of 1.
But every such crash was then two findings, each of which counts and must be resolved, also in a lab with no old command. It was not kept.
Nor can the node mend it: the old command sends only the former subject, and a run that another finding has is no sign of a copy, since one job's `run` may be in many.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Importing
