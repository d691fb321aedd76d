# 11705. `compare` calls a log independent of its own copy

A model testing real processes found it. Asked what a log's import added to an earlier `--copy` of it, `compare` said that it was independent.

**Cause.** The index gives a copy no run, so a copy beneath the first claim matched nothing.

**Fix.** `compare` reads the run of each such copy from its block. A root with that run or report counts in `copied`. No count of a finding changes.

**Cost.** One read of the log for each copy beneath the first claim, of at most 10,000 roots.

**Test.** `TestALogIsNotIndependentOfItsOwnCopy`, and the store's model.

Topic: Counting
