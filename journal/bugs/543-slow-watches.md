# 543. Many slow watches killed a node

Found by a model that tested the guards. Each watch held its last step's events in a buffer that never shrank and that no budget paid for. 2,000 took a node past 1 GiB.

A stream now [waits for room](../design/paying-for-memory.md) before each step, and holds nothing between steps. The case peaks at 237 MiB. The test is `TestCallsThatWaitHoldNoMoreThanTheirShare`: without the fix, 200 watches held 156 MiB.

**Cost.** An agent whose stalled streams hold 32 MiB delays its own other streams until those are dropped.

Topic: Watches and the pager
