# 4711. A folder that moves on never ends its hold

Found by a model that tested the first fix of 4592 from outside, before any release had it. A restore was killed on a cut-off node, and the others made 16 more backups. No restore of that folder then ended the hold.

**Cause.** A restore ended only the holds of the newest 16 snapshots.

**Fix.** A restore of a whole folder ends those of all its snapshots. The test is `TestARestoreOfAFolderEndsTheHoldsFromBeforeAnyNumberOfRuns`.

A forget could still delete what the killed restore read, and only `--abandon` then ended the hold ([4710](4710-a-rerun-after-a-forget-serves-half-a-restore.md)).
A restore now [leaves a file in the folder](../design/holding-reads-for-a-restore.md#when-a-hold-ends), which keeps those snapshots. The test is `TestARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder`.

Topic: Backups and exports
