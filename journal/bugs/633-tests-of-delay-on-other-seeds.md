# 633: Two tests of delay failed on some seeds

**Found by** a model, in an earlier check: that of a deep tree on 7 seeds of 55, and that of a burst on 2 of 40 ([slowest-node-in-a-heal.md](../design/slowest-node-in-a-heal.md)).

Both now pass on seeds 1 to 55. `TestABurstSpreadsNoSlowerThanSteadyLoad` is unchanged, so that half has gone, with the rebuilding of the trees; we did not find which change did it.

The deep tree's test passes because it was changed. `TestADeepTreeSpreadsWithinAWaveAndAPush` allows 200 ms, not 165, and its claims cite only what their node holds. With the old load and limit the first seed gives a p99 of 243 ms,
so the delay is worse than it was. A claim whose node lacks its parent waits for two waves, and [waves are longer](../design/two-trees.md) to save processor time. No fix was tried.

**Half fixed.** A pending claim went to one keeper only, and by the second tree it missed a wave. It now goes to the first tree's. With the old load the p99 is 178 ms on each of 8 seeds, and the test has that load again.
The old limit of 165 ms stayed out of reach, since a wave lasted 175 ms by choice.

**Fixed** by [shorter waves](../design/the-pace-of-waves.md). The test has its first load and its limit of 165 ms again.

Topic: Tests
