# 4001. A new disk ends the hold on a slow clock's 201s

Found by a model that tested from outside. As 3508, but the slow machine was replaced. Its 201 expired in 2 s.

**Cause.** Only the nodes that had seen the slow clock went by it, and a new node's time raised theirs.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
