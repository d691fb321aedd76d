# 4060. A node that was away, or a majority that never had the claims, excuses their loss

Found by a model that tested a draft of the fix for [3200](3200-a-backup-takes-lost-claims-for-expired.md) from outside. The second is 4061. The same draft failed only one run (4065), left the claims out of `--latest` (4073), and let the last release's forget delete them (4064).

All five went when [bookmarks](../design/lost-or-expired.md) replaced that draft. The tests are `TestANodeThatWasAwayGetsNoBookmarkOfWhatItMissed` and `TestEachRunFailsAfterALossFromBeforeTheHorizon`.

Topic: The mesh
