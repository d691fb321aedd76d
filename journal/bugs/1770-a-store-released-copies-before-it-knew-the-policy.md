# 1770: A store released copies before it knew the policy

CI found this: `TestAnOldCopyWhoseParentComesIsAcceptedUnlessItIsARelayThatThePolicyDrops` failed once, and then in 54 of 2,000 runs under the race detector.

**What went wrong.** An old second copy whose parent comes is dropped if the policy would drop it. It stays in the pool's file until that is compacted, a moment later.
After a kill in between, the store found it ready, and accepted it as it opened. The node gave the store the policy's rule only afterwards. So that node held an expired claim until the next cut.

**The fix.** `Options.Opened` lets the node set the rule before any block leaves the pool. The test now also kills the store before the compaction, every time.

**Not chosen.** To make the test wait for the compaction would have made it pass, and left the race in the node.

Topic: Expiry
