# 3729. A harmless refill kept two snapshots for good

Found by a model that tested a draft of the fix for [3200](3200-a-backup-takes-lost-claims-for-expired.md) from outside. A restore then loaded their witnesses without the later resolve.

A node that refills gets its peers' [bookmarks](../design/lost-or-expired.md), so there is no doubt. The tests are `TestABookmarkOutlastsEveryDiskAndComesOnlyWithItsClaims` and the script `backup-stale`.

Topic: Backups and exports
