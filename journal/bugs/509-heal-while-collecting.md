# 509. With a policy, 160 nodes do not agree within 60 s of a heal

Known from an earlier check. At 8ea00bc there were 150 digests after 61 s, and every node refused reads. The machine was crowded, and the case wants a quiet one, so the figure is in doubt.

At a67b6fd we ran the case once with its policy and once without, on a machine that others were using. 62 s after the heal there were 103 digests with the policy, and **107 with none**. All 160 nodes refused reads in both.
So the policy is probably not the cause: two shared cores do not heal 160 nodes in time, with or without one. A quiet machine is needed to say more.

**It is open.** Its case is in `test/open/long`.

At 615c9461, with [receipts](../design/receipts.md) and [fewer comparisons](../design/where-a-heals-time-goes.md), there were 132 digests after 63 s, on a shared machine. All 160 nodes still refused reads, and `connected` fell to 1.

Topic: Expiry
