# 4631. An import that is run again brings back a withdrawn panic

Found by a model that tested from outside, in the fix of [3003](3003-a-go-regression-in-a-newer-build-stays-resolved.md). An agent retracted a panic, and the bug got a backdated resolve. The same import then reopened it.

**Cause.** The import took its agent's earlier claim of that log for an unfinished try, though it was withdrawn.

**Fix.** A withdrawn claim of the same report rules out a second run.

**Test.** `TestScripts/import-rerun`.

Topic: Importing
