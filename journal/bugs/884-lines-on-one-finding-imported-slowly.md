# 884. Lines on one finding imported slowly

Found by a model that tested the fix for [815](815-json-lines-again-undoes-a-retraction.md). An agent with 5,000 observations of one finding imported 1,000 more lines of it, each with a new `run`. That took 96 s, and 0.1 s before that fix.

**Cause.** Each line listed all the agent's claims in its finding. After a retraction in the file, each withdrawn line did so again.

**Fix.** Each of the two lists is made once for a finding in a round of up to 4,000 items. The import took 0.3 s, in one run on a busy machine.

**Test.** `TestLinesListTheirFindingOnceARound` counted 50 lists for a round without the fix, and counts 2.

**Cost.** After a retraction in the file, the agent's claims in the findings of withdrawn lines stay in memory for the round.

Topic: Importing
