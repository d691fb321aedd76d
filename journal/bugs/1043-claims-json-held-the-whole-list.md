# 1043. `claims --json` held the whole list

Found by a model that fed a warehouse.

**Cause.** It joined every page, encoded the whole, and copied that to escape it.

**Fix.** It prints the same line a page at a time. For 100,000 claims its peak fell from 1,481 MiB to 40 MiB, in about the same 6 s.
A warehouse should use [`claims --follow`](../design/following-every-claim.md).

**Test.** `TestClaimsPrintsEachPageBeforeItHasTheNext` holds the second page back until the first is printed. It timed out before.

**Cost.** If a later page fails, the line is left unfinished, and the exit code says so. The table still holds all its claims.

Topic: The API, clients and the page
