# 3406. A restore passes though its node was emptied midway

Found by a model that tested from outside. The lab then answered with 138,000 of 200,000 claims. Nothing tied a restore's calls to one opening of the store.

Its last call now carries a challenge from before its first. So a restore whose node merely restarts fails too, and carries on when it is run again. The test is `TestARestoreFailsIfItsNodeIsEmptiedMeanwhile`.

Topic: Backups and exports
