# 3258b. Two fast clocks of five drop young claims in a split

Found by a model that tested from outside. Three nodes, two of them two days fast, were cut off from the other two. They dropped 201s that were seconds old.

**Cause.** As in 3258, the vote moved with the split, and a drop trusted any vote of three.

**Fix.** The vote no longer moves. No node leads a drop by a time that the lab has not lived through. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestASplitLeavesWrongClocksOutvoted` and `TestNoStepsOrRestartsDropAYoungClaim`.

Topic: Clocks
