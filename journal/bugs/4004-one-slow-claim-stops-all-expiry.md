# 4004. One slow claim stops all expiry

Found by a model that tested from outside. After one claim from a clock that was a year slow, even `retain --now` left a full disk full. No release had this.

**Cause.** The second fix of 3268 took such claims, and had the lab expire by a time that was as slow. That held back every claim.

**Fix.** That rule is gone. A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
