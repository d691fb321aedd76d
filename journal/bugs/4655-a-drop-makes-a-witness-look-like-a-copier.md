# 4655. A drop makes a witness look like a copier

Found by a model that tried to break the fix of 3357. `own_evidence` fell from 2 to 1.

**Cause.** An origin's only log of its own was in neither its first claim nor its last.

**Fix.** A kept claim with no evidence of its own keeps its origin's first that has some. The number can still fall if that one is withdrawn, or if the origin's kept claims have no evidence at all.

**Test.** `TestAnOriginThatCopiesKeepsItsFirstEvidenceOfItsOwn`.

Topic: Expiry
