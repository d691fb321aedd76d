# 4750. A rerun from an older copy ends a restore's hold

Found by a model that tried to break this release's fixes. The lab then served part of the first restore, with a fixed bug open.

**Cause.** A hold was named after its oldest snapshot alone.

**Fix.** A hold is [named after all the snapshots that its restore reads](../design/holding-reads-for-a-restore.md#when-a-hold-ends). The test is `TestAnOlderCopyOfAFolderEndsNoHold`.

Topic: Backups and exports
