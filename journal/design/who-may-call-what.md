# Who may call what

Topic: Running a lab

Each route had three flags, `public`, `operator` and `publishes`, and some handlers had checks of their own. A route with none took any agent's token.
So a read-only token could [drain a node](../bugs/3600-a-read-only-token-drains-a-node.md), and any agent could [end a lost lab's wait](../bugs/3620-any-agent-ends-the-wait-for-a-restore.md).

| Option | Why not |
| --- | --- |
| Add the missing flags | The next route would be open by default too. |
| A challenge for `/v1/restored` | It was drafted. Any agent can fetch it. It stays only to show that the node did not restart midway. |
| The operator's token for every call that is no read or publish | Records and a founding carry the authority's signature, which proves more. Every command of the authority would have needed each node's token. |

`internal/api/access.go` now has one row for each route, and a route with no row is refused. A test holds the table against the routes, and tries nine kinds of token on each, against a rule written apart from the table.
Its first run showed a check that the table had missed: `next` refuses read-only tokens.

Two things depend on the node's state, so their handlers ask for the operator's token as well: reading withheld claims as they were signed, and ending a wait.

**Cost.** `drain` needs `--dir`, and so does a restore that ends a wait. Tests and cases that drained or restored with an agent's token now pass that flag, and assert what they did before. The table is read when a route is registered, so a call costs no more.
