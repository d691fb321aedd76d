# 3266. A lone host that stays fast drops young claims

Found by a model that tested from outside. A lab of one restarted two days fast, and dropped all its claims after one grace. This is what [140](140-fast-clock-lone-node.md) and [141](141-fast-clock-shared-host.md) left.

**Cause.** A step was believed after a grace, which is far shorter than claims are kept.

**Fix.** No node leads a drop by a time that the lab has not lived through. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatLeapsIsBelievedOnlyAfterAtLeast` and `TestNoStepsOrRestartsDropAYoungClaim`.

Topic: Clocks
