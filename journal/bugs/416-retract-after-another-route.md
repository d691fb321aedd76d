# 416. MCP's `retract` did nothing after a claim by another route

Found by a model that tested the clients. After a retraction the agent's harness observed again with the command, and the same `retract` was answered with its old id. The server knew only of its own claims.

It now asks the node: see [415](415-when-a-repeated-call-is-new.md), also for the cost. The row "a retraction after a claim by another route" of its test got "Count 1" without the fix.

Topic: The API, clients and the page
