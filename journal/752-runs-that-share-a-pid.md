# 752. Runs that share a process id count once (open)

Found by a model that read the fix for [740](740-part-of-a-log-imported-first.md), which caused it. Three containers each ran a test under ThreadSanitizer as process 1, and appended to one log. The count stayed 1, and a crash after a resolve did not reopen the finding. Such frames have no address, and a halted run prints no last line, so the runs pass for one process.
