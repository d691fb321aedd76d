# 5170. A failed backup ends a restore's wait

Found by a model that tried to break the fix of [5111](5111-after-a-restore-a-backdated-claim-misses-the-next-backup.md). After a restore, a backup that failed let backdated claims expire.

**Cause.** A run that began replaced any earlier one that was not saved, and the restore's was the folder's only one.

**Fix.** Only a saved run replaces a folder's oldest.

**Test.** `TestARunThatIsNotSavedEndsNoWait`.

Topic: Backups and exports
