# 740. One process counted twice if a part of its log was imported first

**Found by** a model that tested the clients. A program leaked at one place by two paths. One agent imported the log's first 12 lines and another all of it, and the count was 2.

**Cause.** Each report of a fault has its own run, so the second agent was first with the second report.

**Fix.** The reader notes which reports are of one process: the same id and load address, with no sign of an exit between. If another agent was first with any of them, the import keeps only the runs that this agent has (`importer/processes.go`). No run changes.

**What was weighed.** One run for each process would need no read, but containers give many processes one id, so true second runs would be dismissed, and every run would change. Leaving out a process's later reports would let an excerpt count after the whole log.

**Test.** `TestOneProcessCountsOnceWhicheverPartComesFirst`. Without the fix its first three cases count two agents.

**Cost.** A fault that one process reports twice reads its finding's claims, and waits up to 15 s, once, for a node that is catching up.

**What is left** (`test/open/740`). Two parts with no report in common count twice, as nothing in a claim names the process. So do a part and the whole where the node lacks the part's claim, and reports with no process id: UBSan's, Go's and Rust's.
