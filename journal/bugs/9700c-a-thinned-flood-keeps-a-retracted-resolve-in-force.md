# 9700c. Once a cut has thinned a finding with over 128 old plain sightings, retracting a mistaken resolve may not reopen the bug

A model found this on real processes. It is open. [Its case](../../test/open/9700c-a-thinned-flood-keeps-a-retracted-resolve-in-force.py) is expected to fail.

One resolve closes Ann's 200 sightings. A second, by mistake, closes a regression that is dated among them too, and is retracted after a cut has thinned them. The bug stays closed.

**Promise:** retracting a resolve undoes it; a sighting that no resolve closes reopens the bug.

**Cause:** internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
With CONTROL the second resolve is retracted before the cut.

Topic: Expiry
