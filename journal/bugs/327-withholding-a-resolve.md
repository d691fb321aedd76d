# 327. Withholding a resolve hid its finding's statement

**Found by** a model that checked recorded histories, at d75eae1. A resolve's note held a password, and the operator withheld it. The finding had no verdict, and it and all its claims lost their body on every node, for good.

**Cause.** The body of a finding with no verdict is that of each of its statements, so the record names the finding too. The command left that out only for a retraction, and resolves came later.

**Fix.** It leaves it out for a resolve too. The node's own tracing of a withheld claim already asked whether the claim states anything.

**Test.** `TestWithholdingAResolveHidesOnlyItsNote` printed that the observation had the body "". The fix costs nothing. A record that was already signed stays as it is.

Topic: Counting
