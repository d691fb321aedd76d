# 11118, 11413 and 11416. MCP confuses a regression and a retry

A model testing real processes found it. On a refilling node, an `observe` that was repeated after a resolve got its old claim back, and the bug stayed closed (11118, 11413). A `resolve` that the host had cancelled was retried as a second one, which closed a later regression (11416).

**Cause.** The first asked the half-filled store, with `stale`, whether the claim was still open. The second marked the call as answered before the answer was made.

**Fix.** The guard's rule now serves both reads: while the node fills, only a passed answer decides, and otherwise the call fails and may be repeated. A call counts as answered once its answer is made and it has not been cancelled. An answer that the host then loses still looks answered.

**Cost.** A repeated `observe` in a resolved finding fails until the refill ends.

**Test.** `TestMCPOnAFillingNodeTakesNoRegressionForARetry` and `TestAResolveThatWasCancelledIsRetriedAsItself`.

Topic: The API, clients and the page
