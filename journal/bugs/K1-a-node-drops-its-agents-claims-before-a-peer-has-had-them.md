# K1. A node drops its agents' claims before a peer has had them

Found by a model that checked the manual against the code. The manual had been weakened to say so. It was shown as [3520](3520-a-returning-node-drops-its-claims-unshared.md).

**Cause.** As in 3520.

**Fix.** As for 3520. The manual makes the promise again.

**Test.** `TestANodeThatFollowsACutOffersItsOwnClaimsFirst` and `TestAClaimWithOneCopyIsKnownAfterARestartUntilAPeerHasIt`.

Topic: Expiry
