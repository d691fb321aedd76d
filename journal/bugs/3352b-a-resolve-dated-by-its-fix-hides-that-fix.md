# 3352b. A resolve dated by its fix hides that fix

Found by a model that tested from outside. A resolve that is dated by its fix is not reopened by crashes in that fix.

**Steps:** a bug is resolved with --at set to the fix's time. One agent crashes the commit before, and two crash the fix.

**Right:** the open count is 0 after the first, and 2 after the others.

**Promise:** the open count "rises again with each agent that sees the bug afterwards" (docs/triage.md).

**Cause:** counting/claim.go, Tested. Code of the resolve's very time passes for old.

**Fix.** From feature level 4 on, a `built_at` that equals the resolve's `at` is later.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestTheCountingLevelChangesCountsAndAWatchTellsOfIt`, "the fix itself crashes".

Topic: Counting
