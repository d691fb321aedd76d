# 3410. A policy that was taken back excuses a loss

Found by a model that tested from outside. A policy that never dropped a claim still gave backups a horizon, so a lab that keeps everything had [3200](3200-a-backup-takes-lost-claims-for-expired.md) too.

No horizon excuses anything without [bookmarks](../design/lost-or-expired.md). The test is `TestEachRunFailsAfterALossFromBeforeTheHorizon`.

Topic: Expiry
