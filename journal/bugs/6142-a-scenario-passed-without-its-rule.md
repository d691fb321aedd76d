# 6142. A scenario passed without its rule

Found by CI. With "a heal starts a search" switched off, `TestEveryNodeStartsToPullAsASplitHeals` passed on seed 1, though it failed on seeds 2 to 4.
Its mean time until all nodes pull was 1.88 s, under its limit of 2.1 s. With the rule on, that mean is 1.60 to 1.66 s on seeds 1 to 4.

The limit is now 1.8 s, which is stricter. The simulation is deterministic, but the margin is small, and another change to the protocol may move these figures again.
We tried 410 other scenarios, and none failed without the rule. We did not trace what moved the figure.
