# 1121. A quiet publish waits where every core is full (open)

This is what is left of 1014. With one core for each node and a flood of single claims at five times their capacity, no quiet publish is refused, but the p99 to its 201 was 3 to 4 s in runs of 8 s on a busy machine.
[Most of that is a chain of publishes](../design/where-a-quiet-publish-waits.md), each of which waits behind all that the window has let in. The case is in `test/open/long`.

Beside a flood of batches it was 250 to 570 ms or more, since each step waited behind all that the window had let in. [A smaller window](../design/short-queues-in-a-flood.md) brought that to 105 to 227 ms,
and `TestAFloodOfAFastLabLeavesShortQueues` guards it. [Serving agents in turn](../design/serving-agents-in-turn.md#what-gained-nothing) has four earlier tries that gained little or nothing.

Topic: The mesh
