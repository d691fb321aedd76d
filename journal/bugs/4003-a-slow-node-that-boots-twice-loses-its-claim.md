# 4003. A slow node that boots twice loses its claim

Found by a model that tested from outside. As 3268, with two slow boots and then a right one.

**Cause.** The first boot saved the slow time as lived, so the second saw nothing wrong.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
