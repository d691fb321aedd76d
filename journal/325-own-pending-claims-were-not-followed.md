# 325. An agent's claims did not follow its own pending ones

**Found by** a model that checked recorded histories, at d75eae1. In a split, an agent derived from a claim of the other side that was dated a minute ahead, and retracted that. Both were pending.
It then reproduced the bug, and was told that its observation stood. At the heal the retraction withdrew it. In the mirror, a retraction missed an earlier observation.

**Cause.** A statement must follow its origin's retractions in the finding, and a retraction its statements. The node looked only among accepted claims, since a pending one is in no finding yet.
But a pending derivation has its own text, so its finding is known, and so is that of its retraction.

**Fix.** The clocks to pass come from the pool too. The pool keeps each origin's highest clock for each kind of claim, so it is read only when one could matter.
A table by finding would have spared that reading, but costs memory for each of 800,000 orphans.

**Test.** `TestClaimsFollowTheirOriginsPendingOnes` got counts of 1 for 0 and 0 for 1 without the fix.

**Cost.** A claim that is no later than a pending retraction of its agent reads all of that agent's pending claims. A retraction whose parent the node has never seen is in no known finding, and nothing can follow it.
