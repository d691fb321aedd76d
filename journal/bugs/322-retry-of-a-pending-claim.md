# 322. A retry of a pending claim made a second one

Found by a model that tested the clients. In a split, an agent derived from a claim of the other side, and the reply was lost. Another of its threads retracted in that finding before the retry.
The one call left two derivations, of which one was not withdrawn.

The node looked for the first attempt with `Store.Has`, which knows only accepted claims. It now asks `Store.Held`, which knows the pool too, for every id that the request can have: see
[320](320-retry-of-a-moved-claim.md), which has the cost. Changing that one call would have passed the reported case, but not one whose first attempt had to follow a retraction already.
`TestARetryOfAPendingClaimIsThatClaim` has both, and each got a second id without the fix.

Topic: Counting
