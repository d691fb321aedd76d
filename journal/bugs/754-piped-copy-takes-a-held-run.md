# 754. A piped copy of a growing log counted again

Found by a model that read the fix for [741](741-piped-lines-dated-at-the-close.md), which caused it. One agent imported a growing log twice while another followed it through a pipe. The pipe's claims were dated between the first agent's two, so they took the second run, and one process counted 2.

**Fix.** Before it publishes a piped fault, the import reads its finding's claims since it came (`importer/meanwhile.go`). If one other origin stands on all its runs, some before its date and some after, it is dated after the last. It is then a copy, and changes nothing.

**What was weighed.** Publishing as the pipe goes, or dating each run apart, lets two followers each be first with some runs, as in [702](702-piped-reports-imported-at-once.md). So does moving only the runs that are held, since another import publishes its repeats in a second call.
Moving every fault whose runs are all held would take the credit from a pipe that had them all first, and so raise the count if its agent has another run.

**Test.** `TestAPipedLogHeedsWhatWasSaidWhileItWasOpen`, whose first three rows counted 2 without the fix. On two real nodes, four agents followed a growing log while a fifth imported it three times. All 100 findings counted 2 before, and 1 now. Without the fifth they count 1, as before.

**Cost.** A read for each piped fault: 20,000 took 18 s in place of 12. A moved copy does not show that a run came before a resolve, so the finding stays as open as the other agent's import left it.

**What is left.** If the other agent has only a part of the log, the rest counts again, which is [740](740-part-of-a-log-imported-first.md).

Topic: Importing
