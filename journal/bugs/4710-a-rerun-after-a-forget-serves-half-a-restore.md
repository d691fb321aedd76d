# 4710. A second run after a forget serves half a restore

Found by a model that tested the first fix of 4592 from outside, before any release had it. A restore of a folder was killed, a forget deleted the snapshot with a bug's resolve, and the next run ended the hold with that bug open.

**Cause.** Every hold of a folder was named after its newest snapshot, so a run that brought less than the killed one ended its hold.

**Fix.** A hold is named after the oldest snapshot that its restore reads. The lab then stays held, and the restore says so. The test is `TestARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder`.

Topic: Backups and exports
