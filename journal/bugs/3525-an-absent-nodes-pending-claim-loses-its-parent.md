# 3525. An absent node's pending claim loses its parent

Found by a model that tested from outside. A pending claim's node lost its disk. A running node held the copy, but one parent expired, so it could never be accepted.

**Cause.** An old copy kept no parents.

**Fix.** It keeps them at each cut that its holder takes part in. A stale copy therefore holds its other parents until it is purged.

**Test.** `TestAnOldCopyKeepsItsParentsUnlessTheLabHasDroppedThem`.

Topic: Expiry
