# 328. After a policy was loosened, a retry undid a retraction

**Found by** a model that checked recorded histories, at d75eae1. An agent had observed three times and retracted, two days before, and the middle observation had expired. The operator raised `--claims`, and the middle request came again.
It became a new claim, and the count rose from 0 to 1.

**Cause.** A request that is not held passes for one that was never sent, and is moved past its agent's retractions. Only the horizon's 410 guarded that, and a looser policy takes the horizon back to none.

**Fix.** A request that would have to be moved, and is dated before the last loosening of a policy that let claims go, gets a 410. The node cannot know whether it came before. The records say when that was, so a refilled node answers alike.
Remembering the highest horizon would refuse less, but only on nodes that saw it.

**Test.** `TestAnOldRequestIsNotMovedPastARetractionOnceAPolicyIsLoosened` got a 201 without the fix.

**Cost.** A first attempt that is on its way during a loosening, and is dated before a retraction of its own agent in that finding, is refused.

Topic: Expiry
