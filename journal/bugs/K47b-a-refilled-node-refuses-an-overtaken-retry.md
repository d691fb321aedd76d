# K47b. A refilled node refuses an overtaken retry

Found by a model that ran `TestProceduresUnderLoad -long`, which CI does not run. With seed 1, 7 publishes got a 410 that no horizon explains, among 22,426 claims. `test/outsider` saw one too.

**Cause.** Two requests that we traced were each a retraction from before a wipe of its node, which was sent again after its agent had observed in that finding. That is the rule of [3253](3253-a-lost-202-that-is-sent-again-undoes-its-retraction.md), and it is needed, since the node cannot tell these apart:

| History | Right |
| --- | --- |
| The first attempt went with the disk. The agent then observed again. | Keep its time, so that the later observation stands. |
| This is the first attempt, from a slow clock. | Move it past the observation, which it is to withdraw. |

A third was made while its node refilled. We built a rule that goes by the node's start, which lets that through, and did not keep it: a lost request from a fast clock has such a date too, and would be moved.

**Fix.** The refusal gave a way out only for the second history. It now also says to send the time as `at`, which gives the lost claim's id unless that attempt had itself been moved.
The test is `TestARefusedRetryIsTheLostClaimOnceItsTimeIsSentAsAt`.

**The checkers** knew no 410 but a horizon's. They now hold this one to the manual's rule: it names `default_at`, the node has been refilled or rebooted since that time, and the agent has sent a later claim of the opposite kind.
`TestA410WithNoHorizonNeedsARefillAndALaterClaim` leaves out each condition in turn. Neither allows it if the node must hold an earlier attempt. `test/outsider` has no such test, and takes a later claim that was only ever refused too.

Topic: Counting
