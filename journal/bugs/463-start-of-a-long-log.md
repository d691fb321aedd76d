# 463: The start of a long log counted again

**Found by** a model that read the fixes, in code that was not yet released.

**How it showed.** Ada imported 60 reports of one crash, and Bo the first 30 of them. The count was 2. The same half undid Ada's retraction.

**Cause.** The fix for [454](454-regression-in-a-grown-log.md) kept a fault's first 17 and last 16 runs. The last of the half were not among those of the whole.

**Fix.** A fault keeps its first 256 runs, and a warning names the first report that is left out.

**What was weighed.** If every start of a log is a copy, and every added report gives a new run, the claims have no bound. One of the three must give way. An invented witness is worse than a missed reopening with a warning. Keeping more of the first and last would only have moved the bug.

**Test.** `TestTheStartOfALogHasNoRunThatTheWholeLacks`, which got 32 repeats and no warning. It replaces the test that asked for the last run to be kept.

**Cost.** Up to 256 claims for a fault, where there were 33. Past 256, a growing log reopens nothing, and a part that lacks the log's start and has later reports counts again, be it only the last one.

Topic: Importing
