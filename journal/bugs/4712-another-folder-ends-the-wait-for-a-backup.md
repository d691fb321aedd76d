# 4712. Another folder, or a restore, ends the wait for a backup

Found by a model that tried to break the fix of [K7](K7-a-backdated-claim-misses-every-backup.md). Ten backdated claims expired before the archive had them, after a backup into a second folder, or a restore.

**Cause,** by reading. The wait goes by the latest bookmark, which names no folder, and a restore places one too.

**Still open,** and not attempted. Left to try: have a bookmark name its folder, and wait for each folder that has had a run within `--at-least`.

Its case is `test/open/4712-a-second-folder-or-a-restore-ends-the-wait-for-a-backup.py`.
