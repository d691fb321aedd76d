# 4010. A stale copy brings a fixed bug back for good

Found by a model that tested from outside. With the first fix of 3525, a holder that came back kept a stale copy's parents, which the lab had dropped. They spread again without their resolve. No release had this.

**Cause.** Old copies kept their parents at every cut.

**Fix.** They keep none at a cut that the lab has already made without their holder.

**Test.** `TestAnOldCopyKeepsItsParentsUnlessTheLabHasDroppedThem`.

Topic: Expiry
