# Three commands that misled

All three were found by using the commands on real nodes, with the neighbours of cases that already had tests.

## `retain` on a node that had missed a policy (26a1deb)

A flag that is not given keeps its present value, and the command reads that from its node. A node was stopped, `--at-least 90d` was signed, and `retain --claims 4 --yes` was
given to that node while it was alone. It signed the old `0s`, and the whole lab took that.

| Option | Verdict |
| --- | --- |
| Sign only the flags that are given, and merge on each node | Exact, but a new format of record, which a lab at level 1 could not use. Not built. |
| Always wait for a ready node | A full node is never ready until it has a new policy. |
| **Wait for a ready node, unless it is full or every flag is given** | Chosen. |

What remains: a full node, or a ready one that is cut off from where the last policy was signed, can still lend old values. The command prints the policy that it signed.

## A void's dry run (852ba97)

A void takes retractions and resolves too, so it can raise a count and page somebody. Its dry run listed only falls. `total` and `findings` are released and mean falls, so
the rises are a new number beside them.

## `compare` of two reports of one run (3b9063f)

It said `independent`, since it compares ids. That value is released, so the reply has a new field, `copied`, and the command and the MCP tool word their answer by it.
The other numbers come from bitmaps, and this one reads a row for each root. So it is worked out only up to 10,000 roots, and past that the answer says so:
without a bound, a comparison that was answered before could have become a 503.

Topic: Importers, agents and the page
