# A fix older than the horizon cannot resolve its bug (11410, 13201)

A model testing real processes followed the manual under a policy: `resolve --at` with the time of the fix's commit got 410, and with no `--at` it got 422, since the finding had a `built_at`.
Only a false, later time was taken, and that hid a crash in the fix itself.

No claim could be dated before the horizon. But expiry goes by ids, and a claim's `after` can raise its id. A resolve with an `at` is now held to the horizon by its id alone, and gets the present as its `after` if it needs that.
A retry finds it by its date, as before. Every release reads it alike, so it needs no new level.

The first fix dated such a resolve now, and kept the given time as its `fixed_at`. `TestExpiryThroughSplits` failed, since the checker knows a request by its date. Users would have been as surprised, and each retry read all its origin's later resolves.

It still gets 410 if its node lacks a parent from before the horizon, since a retry could not find it in the pool. One that a total has dropped is made again by a retry, and closes nothing from after its fix.
The history checker allows the later id only where a horizon can have passed the usual one, and only with a clock from when it was signed (`TestAResolvesLaterIDIsFromWhenItWasSigned`).

A model then found that this let a resolve escape a void that named it, once a total had dropped it (13201). So a resolve from before the horizon still gets 410 if its date lies among those of
such a void of its agent, and a claim which that names has gone. The void does not say which, so a new resolve can be refused too, and another agent must then make it. A looser policy that takes the horizon back past the fix ends this guard.

Tests: `TestAFixFromBeforeTheHorizonResolvesItsBug`, `TestAVoidedResolveIsNotMadeAgainOnceItHasExpired` and `TestAResolveFromBeforeTheHorizonCannotBePending`.

Topic: Expiry
