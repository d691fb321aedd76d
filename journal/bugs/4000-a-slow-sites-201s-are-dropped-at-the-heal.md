# 4000. A slow site's 201s are dropped at the heal

Found by a model that tested from outside. Two nodes booted cut off and three days slow, in a lab that had a horizon. Their 201 was gone 7 s later.

**Cause.** The second fix of 3268 took such claims, and had the lab expire by a time that was as slow. That did not keep a node from following a cut that was in force.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: The mesh
