# 4155. A second folder's runs fail with nothing lost

Found by a model that tested the fix for [3200](3200-a-backup-takes-lost-claims-for-expired.md) from outside. A node that refilled got only the newest eight bookmarks. A restore gave back only its own folder's (4161).

A new link now carries them all, and a snapshot keeps its node's. The tests are `TestABookmarkOutlastsEveryDiskAndComesOnlyWithItsClaims` and `TestARestoreFromOneFolderSatisfiesAnEarlierOne`.

Topic: Backups and exports
