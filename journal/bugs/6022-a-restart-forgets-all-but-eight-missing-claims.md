# 6022. A restart forgets all but eight missing claims

Found by a model that tested the [list of stored claims](K6-an-export-after-two-disks-are-lost.md#a-later-claim-that-survives) from outside. A refilled node that lacked 21 restarted, and a restore brought back 20. Exports then succeeded.

**Cause.** Only eight are saved in the manifest, and a start read the list only on a disk in doubt.

**Fix.** It also reads the list while the manifest names any missing claim.

**Test.** `TestALostClaimIsNoticedAfterARestartAndARestoreOfOthers`.

Topic: Backups and exports
