# 4753. A rerun with `--latest` leaves the hold of a folder of one snapshot

Found by a model that tried to break this release's fixes. It had read everything, and warned.

**Cause.** The two kinds of restore named their holds differently.

**Fix.** A hold is [named after all the snapshots that its restore reads](../design/holding-reads-for-a-restore.md#when-a-hold-ends), whatever the flags. The test is `TestTheLatestSnapshotEndsTheHoldOfAFolderThatHasNoOther`.

Topic: Backups and exports
