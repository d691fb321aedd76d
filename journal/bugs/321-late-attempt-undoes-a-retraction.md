# 321. A delayed first attempt stood after its retry was retracted

Found by a model that tested the clients. A proxy held an observation's first attempt and answered 504. The retry was stored, and the agent retracted it. Then the held attempt
reached the node, was signed as a second claim after the retraction, and the count was 1 again.

It needs a first claim that is dated ahead, so that the stored attempt was itself moved. The cause, the fix and the cost are those of [320](320-retry-of-a-moved-claim.md).

`TestARetryOfAClaimThatHadToFollowAnotherChangesNothing` shows it: to the node, a late first attempt and a retry are the same bytes. `TestARetryThatOvertakesItsFirstAttemptIsTheSameClaim` has the attempt
that is already signed when the retry comes, which looking in the store alone cannot find. Both gave a second id without the fix.

Topic: Counting
