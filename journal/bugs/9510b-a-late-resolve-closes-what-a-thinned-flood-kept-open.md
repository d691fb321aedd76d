# 9510b. Once a cut has thinned a finding with over 128 old plain sightings, a resolve from a node that was cut off can hide a regression that it never held

A model found this on real processes. It is open. [Its case](../../test/open/9510b-a-late-resolve-closes-what-a-thinned-flood-kept-open.py) is expected to fail.

Ann sees a crash 200 times. A node that is cut off holds all but one, and resolves the finding while the lab thins that flood, and drops the one. The bug reads as closed.

**Promise:** a sighting that the resolver's node did not hold reopens the bug; a drop changes no count of a finding that it keeps.

**Cause:** internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
With CONTROL the policy comes only after the heal.

Topic: Expiry
