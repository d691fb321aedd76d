# 12109b. A stopped pager whose threshold needs over eight sightings can miss a fall and the regression after it

A model found this on real processes. It is open. [Its case](../../test/open/12109b-a-threshold-of-over-eight-misses-a-regression.py) is expected to fail.

A pager has --min-count 9. Bob sees a bug, and eight others see it after the commit of the fix. The pager reports it, and remembers the latest eight sightings.
While it is stopped, a resolve with the fix's time closes Bob's sighting, so the bug falls, and a new witness brings it back. The pager says nothing.

**Promise:** `watch --help`: with --open a bug that was resolved and is back "is always reported, as a fall and a rise".

**Cause:** internal/query/openclaims.go:chooseSightings gives at most eight (MostSightings), and OpenClaimsOf works out FellAtResolve only if one of those is closed.
With CONTROL there is one witness fewer, and the threshold is 8.

Topic: Watches and the pager
