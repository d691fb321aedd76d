# 4192. An upgrade before the first cut stops expiry

Found by a model that tested from outside. As 4005, in a lab that had a policy and had yet to drop. No release had this.

**Cause.** Only a store with a cut began from its last claim.

**Fix.** Any store under a policy does.

**Test.** `TestAStoreThatSavedNoLivedTimeHasLivedUntilItsLastClaimCame`.

Topic: Expiry
