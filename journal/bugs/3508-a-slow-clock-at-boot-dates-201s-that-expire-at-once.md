# 3508. A slow clock at boot dates 201s that expire at once

Found by a model that tested from outside. One of two hosts restarted five days slow. A claim got 201, and was gone 5 s after the clock was put right.

**Cause.** Of two clocks the earlier counts, so the horizon went back, and the slow date passed it.

**Fix.** A node dates no claim by a time that is well before one which it has lived to see. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatHasGoneBackDatesNoClaim`, `TestANodeWhoseTimeHasGoneBackDatesNoClaim` and `TestANodeThatBootsSlowDatesNoClaimUntilTheAuthorityVouches`.

Topic: Clocks
