# 1121. A quiet publish waits where every core is full (open)

This is what is left of 1014. With one core for each node and a flood of ten times their capacity, no quiet publish is refused, but the p99 to its 201 is 250 to 570 ms.

**Cause.** Each of its steps waits for the core, on its own node and then on its keeper, which stores it in one group with the flood's claims.

[Serving agents in turn](../design/serving-agents-in-turn.md#what-gained-nothing) has four tries that gained little or nothing. The case is in `test/open/long`.

[A shorter span](../design/cheap-refusals.md#a-quiet-agents-wait) took about a quarter off. That entry shows where the rest goes.
