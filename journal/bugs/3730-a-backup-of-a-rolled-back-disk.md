# 3730. A backup takes a rolled-back disk's claims for expired

Found by a model that tested from outside. It is [3200](3200-a-backup-takes-lost-claims-for-expired.md) with an image of the disk put back, which leaves no sign of a loss.

An image has only the [bookmarks](../design/lost-or-expired.md) of its own time. The tests are `TestANodeThatWasAwayGetsNoBookmarkOfWhatItMissed` and `TestBookmarksOutlastOnlyAStartThatFindsEverything`.

Topic: Backups and exports
