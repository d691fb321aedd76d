# 3725. A slow node's claim expires once that node has left

Found by a model that tested from outside. As 3268, but the node was then drained and retired.

**Cause.** The first fix of 3268 had only that node remember to spare the claim.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Expiry
