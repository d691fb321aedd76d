# 740. One process counts twice if a part of its log is imported first

**Found by** a model that tested the clients. A program leaked at one place by two paths. One agent imported the log's first 12 lines and another all of it, and the count was 2.

**Cause.** Each report of a fault has its own run, so the second agent was first with the second report.

**What was tried.** The reader noted which reports were of one process: the same id and load address, with no sign of an exit between. If another agent was first with any of them, the import kept only the runs that this agent had. That mended the case, at the cost of reading the finding's claims.

**Why it was taken out.** It caused two bugs that are worse than this one. A log does not always show where a process ends, so true runs in containers were dropped in silence ([752](752-runs-that-share-a-pid.md)). And a run that was left out had no claim to retract, so importing again undid a retraction ([753](753-import-again-undoes-a-retraction.md)). It had also left two parts with no report in common counting twice, as nothing in a claim names the process.

**What was weighed.** One run for each process would need no read, but containers give many processes one id, so true second runs would be dismissed, and every run would change. Leaving out a process's later reports would let an excerpt count after the whole log. Trusting only processes with a load address would mend ThreadSanitizer's case of 752, but not that of a program which is always loaded at one place.

**Cases.** They were a part before the whole, and two parts with no report in common. The three rows of the fix's test that needed it went with it.

**Closed** for leaks, by [one run for each process](../design/names-from-the-log-alone.md) whose address is randomised. Other faults followed in [1200](1200-excerpts-of-a-recovering-process.md).

Topic: Importing
