# 3352. `--built-at` hides a fix that did not work

Found by a model that tested from outside. A bug whose fix did not work stays closed however many agents crash the fixed code, if they give --built-at
as the manual says.

**Steps:** two agents report a crash. A fix is committed, and a moment later the bug is resolved. Three agents build that very commit, still crash,
and import their logs with --built-at set to the commit's time.

**Right:** the open count rises, since none of them ran old code. Or else the resolve or the import says that the fix's own time is needed, or
docs/triage.md's recipe dates the resolve. A resolve is always later than its fix, so the recipe never sees a failed fix, until some later commit is
built; on a release branch that may be never. `next` offers nothing either.

**Promise:** "In a real lab, give the time of the commit." (docs/tutorial.md). The open count "rises again with each agent that sees the bug
afterwards" (docs/triage.md). "If a real second finding is dismissed as an echo, it misses real exploits." (the project's aims) The letter of "code
from before a resolve reopens nothing" allows it, so the fault is in the rule.

**Cause:** counting/evaluation.go, settle, compares built_at with when the resolve was published. A resolve has no time for its fix.

**Fix.** The manual dates a resolve by its fix, MCP's `resolve` takes that time, and code of that very time reopens (3352b). A resolve that gives no
time still hides a crash of its fix, which looks just like one of the commit before.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestMCPDatesAResolveByItsFix`.

A resolve with no `--at` is made at noon, and code with a `--built-at` of 11:00 then crashes. These two send the same requests:

1. The fix was merged at 11:00, and does not work: open.
2. The fix was merged at 11:30, and a fuzzer still runs the commit of 11:00: closed.

To guess the fix from the builds that were seen invented 704 regressions in the model, and hid 176. That left 3352c. Such a resolve is now refused: [a resolve lists what it closes](../design/a-resolve-lists-what-it-closes.md).

Topic: Counting
