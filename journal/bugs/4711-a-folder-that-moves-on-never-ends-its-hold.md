# 4711. A folder that moves on never ends its hold

Found by a model that tested the first fix of 4592 from outside, before any release had it. A restore was killed on a cut-off node, and the others made 16 more backups. No restore of that folder then ended the hold.

**Cause.** A restore ended only the holds of the newest 16 snapshots.

**Fix.** A restore of a whole folder ends those of all its snapshots. The test is `TestARestoreOfAFolderEndsTheHoldsFromBeforeAnyNumberOfRuns`.
If a forget has deleted what the killed restore read, only `--abandon` ends the hold ([4710](4710-a-rerun-after-a-forget-serves-half-a-restore.md)). Left to try: have a forget refuse while a restore is unfinished.
That part is open, and its case is `test/open/long/4711-a-folder-that-moves-on-never-ends-its-hold.py`.
