# A fix older than the horizon cannot resolve its bug (11410)

A model testing real processes followed the manual under a policy: `resolve --at` with the time of the fix's commit got 410, and with no `--at` it got 422, since the finding had a `built_at`.
Only a false, later time was taken, and that hid a crash in the fix itself.

The request's time served as both the claim's date and its `fixed_at`, and no claim may be dated before the horizon. Such a resolve is now dated when it is made, and keeps the given time as its `fixed_at`.
A retry finds it by that, even if the horizon has gone back. Every release reads it alike, so it needs no new level.

It still gets 410 if its node lacks the parent, since a retry could not find it in the pool. A request reads its origin's later resolves in that finding.

Tests: `TestAFixFromBeforeTheHorizonResolvesItsBug` and `TestAResolveFromBeforeTheHorizonCannotBePending`.

Topic: Expiry
