# 6054. A restart just after a restore forgets a missing claim

Found by a model that tested the fix of [6022](6022-a-restart-forgets-all-but-eight-missing-claims.md) from outside. A node that restarted about a second after the restore gave exports without a lost claim.

**Cause.** Once the eight saved claims were back, the next ones waited for another look. The manifest named none meanwhile, so a start read no list.

**Fix.** The look that makes room for them has found them missing too, so they take that room at once.

**Test.** `TestSomeClaimIsKnownWhileAnyThatWasRecalledIsMissing`.

Topic: Backups and exports
