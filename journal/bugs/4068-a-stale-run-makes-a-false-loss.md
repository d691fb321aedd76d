# 4068. One stale run makes a false loss

Found by a model that tested a draft of the fix for [3200](3200-a-backup-takes-lost-claims-for-expired.md) from outside. A node that was cut off was not believed about expiry, so the snapshot lacked claims, and no later run could clear that.

A node's [bookmarks](../design/lost-or-expired.md) hold whether or not it is ready. The test is the script `backup-stale`.

Topic: Backups and exports
