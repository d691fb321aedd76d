# 419. One MCP `resolve` published two, and named only one

Found by a model that tested resolves. A `resolve` failed with its node down, another agent observed, and the call was repeated. To learn whether the pinned resolve still closed the finding the server published it, and then published another. Retracting the id that it gave left the finding resolved.

A resolve is undone only by its own id, so it is now never spent before the agent has been given that: see [415](415-when-a-repeated-call-is-new.md). The cost is that the repeat has the time of the first call. An observation in between stays open, as the answer says, and one more call closes it.

The row "a resolve that failed is undone by its one id" of that test had an open count of 1 for 2 without the fix.

Topic: The API, clients and the page
