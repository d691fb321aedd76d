# 4005. A rolling upgrade stops expiry

Found by a model that tested from outside. With the first form of lived time, the horizon stood still for `--at-least` after an upgrade, and the store grew by half. No release had this.

**Cause.** A node with no saved time began from its horizon, and counted no later claim towards `--claims`.

**Fix.** It begins from when its last claim came. Claims count up to the clock, and only their age goes by lived time.

**Test.** `TestTimeThatWasNotLivedStillCountsItsClaims` and `TestAStoreThatSavedNoLivedTimeHasLivedUntilItsLastClaimCame`.

Topic: Expiry
