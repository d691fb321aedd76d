# 3268. A slow node that restarts in a split loses its claim

Found by a model that tested from outside. A node restarted cut off, three days slow. Its claim expired at the heal.

**Cause.** With no peer to ask, it dated the claim by its own clock.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost. 4300 is what is left.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: The mesh
