# 454: A crash that came back in a growing log was skipped

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** A harness appended to one log. The finding was resolved, the crash came back, and importing the log again left `open_count` at 0. A copy of the log without its first report counted as a second witness.

**Cause.** Only the first report of each name was kept, whatever the runs of the others.

**Fix.** A fault keeps the runs of its repeats, and is observed under each. They go the way of the file's own run under `--run` ([432](432-named-run-and-its-copy.md)): with the time of the first claim, so that two agents who import at once cannot each be first with one run.

**What was weighed.** Keeping the last report in place of the first mends the regression, and makes the log's start count again. Keeping all lets a fuzzer's log of one crash become a million claims. So the first 17 and the last 16 were kept, until [463](463-start-of-a-long-log.md).

**Test.** `TestTheStartOfALogHasNoRunThatTheWholeLacks`, and `import-runs.txtar`, where a part of a log made a count of 2.

**Cost.** See [463](463-start-of-a-long-log.md).

Topic: Importing
