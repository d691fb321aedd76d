# 4592. After --forget-older-than, running a killed restore again never ends its hold

Found by a model that tested a fix from outside, before any release had it. If the daily --forget-older-than runs between a killed restore and its next run, no run of it ends the hold, and each exits 0.

**Steps:** a folder has two snapshots. Kill a `restore --latest`. Forget the older snapshot. Run the same restore again, twice. CONTROL forgets nothing.

**Right:** the lab answers.

**Promise:** "If a restore stops midway, reads and backups wait until you run it again" (docs/operations.md).

**Cause:** holdNames names the hold after the folder's oldest snapshot, even with --latest.

**Fix.** A hold is named after the oldest snapshot that its restore reads, which with `--latest` is the newest. Without `--latest`, a forget still leaves the lab to `--abandon`, [as it must](4710-a-rerun-after-a-forget-serves-half-a-restore.md). The test is `TestAStoppedRestoreHoldsReadsUntilItIsRunAgain`.

Topic: Backups and exports
