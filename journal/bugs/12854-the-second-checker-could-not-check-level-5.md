# 12854. The second checker could not check level 5

A model found this when it set out to record labs of 0.6.0. It is a bug of the tests, and CI does not run `test/outsider`.

**How it showed.** No resolve had the id that the checker expected, so each was a claim that nobody had sent.

**Cause.** It signed a resolve with 26 items. A resolve has had 27 since it [names its claims](../design/a-resolve-names-its-claims.md).

**Fix.** It reads `named` from the block, and has these rules from the manual:

- A claim's own date is closed only if a resolve names it. Dates are listed in spans, for one origin or for all, which takes in level 6's span before the far horizon.
- From level 6, a pending resolve closes its parent by id.
- A young pending claim may read 410, if the reply names only its own parents, and each is old enough to have expired.
- A resolve from before a refill may get 410, unless its node must hold an attempt of it.

Its audit also gave the streams 3 s, which is [12850](12850-the-audit-took-silence-for-the-end-of-a-watch.md) again. It now waits until each is where a new one would begin, for up to 40 s.

**Test.** `test/outsider/judge.py` itself. We recorded each of its ten labs once, at level 6, with seed 1 and 30 s of faults in place of 120.
Nine kept every promise. In `power` one retried retraction got the 410 of [5880](5880-a-pending-retraction-elsewhere-refuses-a-retry.md), which is open and is not excused.

Topic: Tests
