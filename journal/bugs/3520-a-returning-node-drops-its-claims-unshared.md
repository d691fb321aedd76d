# 3520. A returning node drops its claims unshared

Found by a model that tested from outside. A claim that got 202 in a split expired on its own node at the heal, and was never in any peer's feed.

**Cause.** Only a node that led a drop spared its claims with one copy, and it knew them only in memory.

**Fix.** Every node spares such claims, whether it leads or follows. It lists them in the file `unspread` before it answers 202, and removes that once a peer has its log. A 202 costs one more flush. If the disk refuses that write, the list lasts only as long as the process. It also bred 4008.

**Test.** `TestANodeThatFollowsACutOffersItsOwnClaimsFirst` and `TestAClaimWithOneCopyIsKnownAfterARestartUntilAPeerHasIt`.

Topic: Expiry
