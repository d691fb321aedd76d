# 11801. Many logs of one crash cost their square

A model testing real processes found it. With `--built-at`, 3,000 logs of one crash took minutes to import.

**Cause.** For each file, the import listed all of the agent's claims in the finding, to see whether it only repeated one.

**Fix.** It lists a finding once, and adds its own claims as it makes them. It lists it again after a retraction of its own, or for a pipe, which may stay open for hours. 1,500 logs now take 4.6 s of CPU, against 4.1 s with no `--built-at`.

**Cost.** It keeps the names of those reports in memory until it ends.

**Test.** `TestManyLogsOfOneCrashListItsClaimsOnce`.

Topic: Importing
