# 4501. A node that is refilling counts itself

Found by a model that tested from outside. A wiped node that was in sync with one peer gave stale reads at "2 of 3", without its own retraction.

**Cause.** A node that owes left itself out of `connected` only once it was ready.

**Fix.** It does so from its start. Test: `TestARefillingNodeDoesNotCountItselfBesideOthers`.

**What is left.** A node that is catching up and counts nobody still says 1, as every release has, and as the checker of histories demands.

Topic: The mesh
