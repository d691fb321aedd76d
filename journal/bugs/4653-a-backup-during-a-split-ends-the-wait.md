# 4653. A backup during a split ends the wait for claims that it lacks

Found by a model that tried to break the fix of [K7](K7-a-backdated-claim-misses-every-backup.md). Ten backdated claims of a node that was cut off for a run, or lost its disk, expired with no backup having them.

**Cause.** The fix goes by the time at which a run ended, and by the signing node's own record of when it published.

**Fix.** The run's node remembers the head that it saved, and names every doomed claim that it has accepted since.

**Test.** `TestABackdatedClaimStaysForTheNextBackup`.

Topic: Backups and exports
