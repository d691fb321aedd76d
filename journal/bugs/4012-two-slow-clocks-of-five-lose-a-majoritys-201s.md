# 4012. Two slow clocks of five lose a majority's 201s

Found by a model that tested from outside. Three nodes restarted in a split, two of them slow. Even the right node's 201 expired at the heal.

**Cause.** The second fix of 3268 took such claims, and had the lab expire by a time that was as slow. It watched only minorities.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
