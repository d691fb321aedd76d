# 741. What came through a pipe was dated when the pipe closed

**Found by** a model that tested the clients. An agent wrote two observations to an open `import -`. One was then retracted and the other's finding resolved. When the pipe closed, both counted again.

**Cause.** A round was dated when it was published, and a log is read whole before that.

**Fix.** The import notes when each part of a pipe comes (`importer/arrivals.go`). A line is dated by its last byte, a SARIF report by its end, and a fault by the heading of its last report. Lines are also published once they have waited 0.2 s for more.

**What failed.** The dates alone mended the resolve and not the retraction, since a node puts a `default_at` after the agent's retractions.

**Test.** `TestWhatIsPipedIsDatedWhenItCame`, in virtual time. Without the fix all are dated at the close. `TestPipedLinesArePublishedWhileThePipeIsOpen` saw none published.

**Cost.** None in format. A slow pipe makes smaller batches. A log's claim may reach the node up to an hour after its date.

**A second fix.** A log is published when it ends, so its new run still followed a retraction that came while it was open. And no claim was dated over an hour back, so it could reopen a finding that had been resolved for that long.
The import now looks for such a retraction or resolve, with the read that [754](754-piped-copy-takes-a-held-run.md) needs, and then gives the fault's own time as `at`. The claims are published as retracted and not left out, or importing again would bring them back ([753](753-import-again-undoes-a-retraction.md)).
Giving every fault an `at` was not done: one that truly follows a retraction from a faster clock would be lost. Publishing whenever a pipe is idle was not either, since a report's last line cannot be known until the next comes.

`TestAPipedLogHeedsWhatWasSaidWhileItWasOpen` and `TestAPipedFaultStaysBeforeAResolveHoweverLongItWaits` fail without it. By reading, a fault that has waited for longer than the lab keeps claims, and was resolved or retracted since, is refused as expired.

**A third fix.** An import read its files in turn, so a crash that waited in a second pipe was dated when the first closed, and could still follow a retraction. Each later pipe is now read at once into an unlinked temporary file,
with the time of each part (`importer/spool.go`). `import-second-pipe.txtar` is the test. Lines keep the order of their files, since a correction in the second may answer a retraction in the first.

Topic: Clocks
