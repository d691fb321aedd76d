# 821. MCP took a pending claim for a failed publish

Found by a model that tested the clients. `explain` of a pending claim said "unknown parents, so nothing was published: this node does not hold", and named the missing parent. The claim was published, and was held.

**Cause.** Every 409 with `missing` got the advice for a refused publish.

**Fix.** Only one whose field is `parents` does. A read, by `explain` or `compare`, says that the claim is pending and what it waits for.

**Test.** `TestMCPSaysThatAClaimIsPending` got the old words without the fix.

**Cost.** None.

Topic: The API, clients and the page
