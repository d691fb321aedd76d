# 4006. A mistake that was taken back calls live claims expired

Found by a model that tested from outside. With the first fix of 3500, a lab that had never dropped gave 410 for a claim across a split. No release had this.

**Cause.** That fix went by the furthest horizon that any policy could have had.

**Fix.** Refusals go by the furthest that was reached.

**Test.** `TestALooserPolicyLeavesWordOfHowFarTheLabHadDropped`.

Topic: Expiry
