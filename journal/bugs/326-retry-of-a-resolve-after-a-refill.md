# 326. After a refill, a retry of a resolve was a second resolve

**Found by** a model that checked recorded histories, at d75eae1. An agent resolved a finding by its id, and retracted that. Its node lost its disk and refilled, and the first request came again. `open_count` fell from 2 to 0.

**Cause.** Such a resolve cites the first claim that the node accepted in the finding. That does not change as claims arrive, but a refill accepts them in another order.

**Fix.** If the agent already has a resolve there with the same time, the request takes its parent. Citing the lowest id would be the same on all nodes, but changes when an older claim arrives, which is more common than a refill.

**Test.** `TestARetryOfAResolveIsTheSameClaimOnAStoreOfAnotherOrder` got a second id without the fix.

**Cost.** A resolve by `finding` reads the finding's steps, as its reply did already.

Topic: Counting
