# The checker missed one time of an act

`TestATotalThroughFaults/crashes` failed once: every node gave a joined open count of 0, and the checker's walk gave 1.

An agent had imported a log with no `built_at`, and then again with one, under another run and keyed by the report. So that run belonged to the report's act. A conclusion on the second claim gives the act two times:
the report's, which is a date, and the run's, which is the build. The product and the store's oracle take the earlier. The build was older than the resolve, so the conclusion was closed, as old code should be.

The checker chose one time for each name, and for a name that was also the report it chose the report's. It now offers both, as the oracle does, and the same history passes. Where it is sure of the act its bound is still one number.

The first guess was a resolve that had been pending, since the failure seemed to begin with it. The count had in fact been 0 since the resolve before.

Topic: Tests
