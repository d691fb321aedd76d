# 633: Two tests of delay failed on some seeds

**Found by** a model, in an earlier check: that of a deep tree on 7 seeds of 55, and that of a burst on 2 of 40 ([slowest-node-in-a-heal.md](slowest-node-in-a-heal.md)). **The first is open.**

Both now pass on seeds 1 to 55. `TestABurstSpreadsNoSlowerThanSteadyLoad` is unchanged, so that half has gone, with the rebuilding of the trees; we did not find which change did it.

The deep tree's test passes because it was changed. `TestADeepTreeSpreadsWithinAWaveAndAPush` allows 200 ms, not 165, and its claims cite only what their node holds. With the old load and limit the first seed gives a p99 of 243 ms,
so the delay is worse than it was. A claim whose node lacks its parent waits for two waves, and [waves are longer](two-trees.md) to save processor time. No fix was tried.
