# Gaps between the interfaces

## The problem

The commands, MCP and the two clients hold no logic of their own, so each should cost about what HTTP does. `bench/features` times
every feature through all five, taking them in turn. All figures here are from a shared 32-core machine with a load average of 40
to 100, so only the ratios mean much.

The guess was that the size of the store would make the gaps. It did not: from 20,000 to 10 million claims, only the rows about the
highest count moved, and they stayed under 5 ms over HTTP. The gaps came from the shape of the data, and from bulk work.

| Gap | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| MCP `search` on a finding with count 587 | It fetched a whole explanation to show three witnesses. So did `relay`, `observe` and `compare`. | `limit` on the explain calls (22833d8) | 33, 50, 43 ms | 14, 17, 17 ms |
| `import` of 50,000 lines | One batch at a time, and a node signs a batch on one core. | Four at once, unless a line has parents (1dd8193) | 5.1, 5.0, 5.5 s | 3.3, 3.0, 2.9 s |
| The first ten findings in Python | Every page held 500. | Pages start small and grow. | 30 ms | 2.4 ms |
| `restore` of 10 million blocks | A node answers an import only after reading all of it. One long request showed no progress in 90 s, and its answers piled up in the node's scratch file. | Pieces of 16 MiB (e9ac705) | no progress | a line every 5 s; 310 s in all |

The first two were timed alternately, three times each; the others once.

## Left as they are

- **A command costs about 15 ms more than its HTTP call.** That is starting a program which also holds the node. A second, smaller
  program would save part of it, and nobody at a terminal would notice.
- **MCP costs 3 to 8 ms more.** Each answer takes a further call or several, for rivals and witnesses, and is checked against its schema.
- **`diff` lists every id when the records differ** (39 s for 10 million), because the status digest folds records and claims together
  and bisection then finds nothing equal. Records spread within seconds, so it is rare. A digest of the claims alone fixed it later
  ([first-days.md](../measurements/first-days.md)).

Topic: Importers, agents and the page
