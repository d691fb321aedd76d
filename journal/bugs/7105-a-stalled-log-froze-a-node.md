# 7105. A stalled log froze a node, and a closed one killed it

A node's standard error was a pipe whose reader had stalled, as a container's log driver can. At its next line it stopped answering publishes and `/healthz`. With the pipe closed, it died of SIGPIPE.

**Cause.** The mesh logs under its lock, and the write was direct. Go ends a program that writes to a closed descriptor 1 or 2, unless it ignores the signal.

**Fix.** `serve` ignores SIGPIPE, and logs through `logqueue`. A line waits up to 50 ms to be written. From then until the reader has caught up, lines are queued and nothing waits.
Past 1 MiB they are dropped, and a later line says how many. `TestANodeOutlivesTheReaderOfItsLog` has both kinds of reader.

**Not chosen.**

- Moving each call out from under its lock. The goroutine that logs would still stop, and any new call could bring the bug back.
- A queue that never waits, which was the first draft. A panic or a kill would lose the last lines, which are the ones that are wanted. Tests that read the log after seeing a status would race too.

**Limits.** A reader that takes just under 50 ms for each line slows the node by that much a line. A node that failed while its log was stalled did not exit, which is [now fixed](8750-what-the-rules-for-sites-and-absent-nodes-missed.md).

Topic: The store
