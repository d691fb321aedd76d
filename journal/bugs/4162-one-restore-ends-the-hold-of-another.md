# 4162. One restore ends the hold of another

Found by a model that tried to break a draft of the rules for backups. Of two restores of one folder at once, the one with --latest ends the other's hold, so its half is served and resolved bugs page.

**Cause.** Folder.Restore names both holds after the newest snapshot, and holds.Set ends a hold by name. The next renewal is up to 3 s later.

**Fix.** The two have [holds](../design/holding-reads-for-a-restore.md) of different names. The test is `TestARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder`.

Topic: Backups and exports
