# The checker missed one time of an act

`TestATotalThroughFaults/crashes` failed once: every node gave a joined open count of 0, and the checker's walk gave 1.

An agent had imported a log with no `built_at`, and then again with one, under another run and keyed by the report. So that run belonged to the report's act. A conclusion on the second claim gives the act two times:
the report's, which is a date, and the run's, which is the build. The product and the store's oracle take the earlier. The build was older than the resolve, so the conclusion was closed, as old code should be.

The checker chose one time for each name, and for a name that was also the report it chose the report's. It now offers both, as the oracle does, and the same history passes. Where it is sure of the act its bound is still one number.

The first guess was a resolve that had been pending, since the failure seemed to begin with it. The count had in fact been 0 since the resolve before.

`TestPassedCallsThroughKillsAndSplits` then failed once with bounds that crossed, 9 to 8, where every node gave 8. No passed call was involved. A run of code from before a fix was dated just after that fix,
and the resolve listed the date. The run was retracted, so another origin's copy of it had that date, and stayed closed. The checker's lower bound took no date after a fix to be listed.
It now allows that one, if the block lists it, and the same history passes.

Topic: Tests
