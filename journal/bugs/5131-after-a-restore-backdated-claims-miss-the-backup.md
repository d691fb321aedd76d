# 5131. After a restore, backdated claims miss the backup

Found by a model that tested from outside. It is [5111](5111-after-a-restore-a-backdated-claim-misses-the-next-backup.md), which has the cause, the fix and the test.

Topic: Backups and exports
