# 4630. A copy of an old panic reopens and counts

Found by a model that tested from outside, in the fix of [3003](3003-a-go-regression-in-a-newer-build-stays-resolved.md). An old panic was imported from under a ticket's heading, with a new `--built-at`. It reopened the bug, and counted again.

**Cause.** Any other line before the panic passed for proof of another run.

**Fix.** That line is no longer compared. Comparing only its numbers was not enough (4732).

**Test.** `TestScripts/import-rerun`.

Topic: Importing
