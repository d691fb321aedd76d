# 720. A pending retraction that is over 10 minutes ahead withdraws a later observation

**Found by** the model that fixed [325](325-own-pending-claims-were-not-followed.md), as what that fix leaves. A node starts cut off, with a clock an hour ahead, and publishes.
An agent on the other side derives from that claim, retracts the derivation, and observes. At the heal the retraction withdraws the observation.

**Cause.** A pending claim's clock comes from its parent's id, which nobody has checked. Until the parent comes, a true id from a wrong clock and a mistyped one look the same.

**Tried.** Following every pending clock, in 24652d7. One mistyped id then dated an agent's accepted claims in 2169, with no fault at all, so it was undone.
Refusing the observation would shut an agent out of a finding, after one slip, until an operator purges the pool.

**Fixed** in [version 6 of a block](../design/version-6.md), by a retraction's own time, which no parent raises. `TestAPendingRetractionDoesNotTakeItsParentsClock` has it.

Topic: Counting
