# 3500. A looser policy forgets what has expired

Found by a model that tested from outside. After any looser policy an expired id read 404, and a relay of it was pending for good.

**Cause.** The horizon went back to none, and nothing else said what had gone.

**Fix.** A node saves the horizon that it leaves, and tells its peers, so a new disk learns it too. Refusals use that. It costs a number in the manifest and, in such a lab, in each heartbeat. A lab that was loosened under an earlier release has no such record.

**Test.** `TestALooserPolicyLeavesWordOfHowFarTheLabHadDropped` and `TestAnExpiredClaimIsGoneUnderALooserPolicyEvenOnANewDisk`.

Topic: Expiry
