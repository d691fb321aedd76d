# 11314b. A node that missed the cut which thinned a finding with over 128 old plain sightings reopens that bug on its return, if it was resolved meanwhile

A model found this on real processes. It is open. [Its case](../../test/open/11314b-a-returning-node-reopens-a-resolved-flood.py) is expected to fail.

All ten nodes hold Ann's 200 old sightings of a bug. One node is down while a policy with no total thins them, and the lab then resolves the bug.
When that node starts again, expired sightings return everywhere, and the bug is open, though nobody has seen it since.

**Promise:** all nodes drop the same claims, and "a drop is never undone";

**Cause:** internal/retention/marking/deciders.go thins a finding with over mostPlain (128) old plain sightings. The node marks for the cut that it missed with a resolve
that came after that cut, and so could not list what had gone. It takes those for regressions, and keeps them.
With CONTROL no node is down.

Topic: Expiry
