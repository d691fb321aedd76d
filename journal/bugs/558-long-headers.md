# 558. Long headers take a node past 1 GiB

**Found by** a model that read the fixes for memory, at dbf3802. Five agents held 2,000 watches, 30 exports, 2,000 reads and 3,400 relays, each with a header of 60,000 bytes. The node reached 1,177 MiB, and 733 without those headers.

**Cause.** A request may have 64 KiB of headers, and no share pays for them.

**Fix.** A head is weighed as it is read from the connection (`httpserver/meter.go`): its bytes, and 128 for each line, since a parsed field takes far more than its text. The first 8 KiB are free, and the rest comes out of 32 MiB that all callers share.
A head that finds no room gets 429. A long one's connection is closed after the reply, since `net/http` keeps the request's line while a connection is idle. The case peaks at 351 MiB.

| Option | Why not |
| --- | --- |
| A lower limit | At 16 KiB, thousands of tiny fields still take hundreds of KiB for each connection. It would also refuse a browser with large cookies for good. |
| Charge the agent's share, or drop unused headers | A head that never ends has no agent, and reaches no handler. |

**Test.** Without the fix `TestLongHeadsHoldNoMoreThanTheirBudget` printed "they hold 172 MiB". It also has many fields, an unfinished head, a second request and idle connections.

**Cost.** Two passes over each head outside a lane. Whoever uses up the 32 MiB keeps others' long heads out, but no ordinary one.
The connection is wrapped above TLS, so the wrapper does the handshake, and answers a plain request as `net/http` did.

That model also took out the guards of `TestNoCallTakesANodePastItsMemory` one at a time. It fails without the budgets for results and for replies, but passes without those for events, for bodies and for all agents together.
It checks no status, and floods from one agent for 2 s, so it is weaker than its name.
A harder flood of a real node would make its peak a matter of chance. So `TestEachBudgetBoundsOneAgentAndAllTogether` was added beside it: on a simulated clock, six agents fill each budget, and the live heap is held to the manual's figures.
It fails without each of six guards, with 643 MiB for replies, 320 for results, 328 for events, 684 for bodies, 421 without the bound on all agents, and 107 for one agent without the bound on each.

Topic: The API, clients and the page
