# 4712. Another folder, or a restore, ends the wait for a backup

Found by a model that tried to break the fix of [K7](K7-a-backdated-claim-misses-every-backup.md). Ten backdated claims expired before the archive had them, after a backup into a second folder, or a restore.

**Cause.** The wait went by the latest bookmark, which names no folder, and a restore places one too.

**Fix.** Every node [saves how far each folder has got](../design/waiting-for-a-backup.md), and only a run into that folder moves it on.

**Test.** `TestABackdatedClaimStaysForEachFolderWhileAnyNodeHeardOfItsRun` and `TestClaimsAreUnsavedUntilEachFolderInUseHasThem`.

Topic: Backups and exports
