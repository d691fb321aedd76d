# 5111. After a restore, a backdated claim misses the next backup

Found by a model that tried to break the fix of [4712](4712-another-folder-ends-the-wait-for-a-backup.md), before any release had it. A lost lab was restored, and dropped ten such claims within seconds.

Another found it too ([5131](5131-after-a-restore-backdated-claims-miss-the-backup.md)).

**Cause.** Word of the folder's runs was lost with the disks, and a restore's bookmark no longer began a wait.

**Fix.** A restore of a folder ends by announcing a run that is not saved. That begins [the wait](../design/waiting-for-a-backup.md), and ends none. After a restore from a copy, such claims wait `--at-least` for the copy.

**Test.** `TestABackdatedClaimStaysForTheFolderThatTheLabWasRestoredFrom`.

Topic: Backups and exports
