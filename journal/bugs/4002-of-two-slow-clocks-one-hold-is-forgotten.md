# 4002. Of two slow clocks one hold is forgotten

Found by a model that tested from outside. A node booted slow twice. The second claim expired at 25 s of its 90.

**Cause.** The second fix of 3268 took such claims, and had the lab expire by a time that was as slow. It remembered only the slowest clock.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
