# 741. What came through a pipe was dated when the pipe closed

**Found by** a model that tested the clients. An agent wrote two observations to an open `import -`. One was then retracted and the other's finding resolved. When the pipe closed, both counted again.

**Cause.** A round was dated when it was published, and a log is read whole before that.

**Fix.** The import notes when each part of a pipe comes (`importer/arrivals.go`). A line is dated by its last byte, a SARIF report by its end, and a fault by the heading of its last report. Lines are also published once they have waited 0.2 s for more.

**What failed.** The dates alone mended the resolve and not the retraction, since a node puts a `default_at` after the agent's retractions.

**Test.** `TestWhatIsPipedIsDatedWhenItCame`, in virtual time. Without the fix all are dated at the close. `TestPipedLinesArePublishedWhileThePipeIsOpen` saw none published.

**Cost.** None in format. A slow pipe makes smaller batches. A log's claim may reach the node up to an hour after its date.

**What is left.** No claim is dated over an hour back, lest it be born expired. A piped log that stays open for more than an hour after a resolve can still reopen the finding, and its new run follows a retraction that came while it was open. Publishing whenever a pipe is idle would end that, but a report's last line cannot be known until the next comes. `test/open/741` shows the retraction, and the last row of the first test the hour.
