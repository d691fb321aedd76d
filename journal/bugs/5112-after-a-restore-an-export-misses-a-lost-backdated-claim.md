# 5112. After a restore, an export misses a lost backdated claim

Found by a model that tested from outside. It is the third row of [5132](5132-an-export-misses-a-lost-stored-claim.md), which has the fix and the test.

Topic: Backups and exports
