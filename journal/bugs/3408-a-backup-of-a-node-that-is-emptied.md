# 3408. A backup passes though its node was emptied meanwhile

Found by a model that tested from outside. The snapshot had 0 of 300 claims, since whatever was listed and did not come was taken to have just expired.

Such a claim must now have left the same store's list, and be from before its horizon. The test is `TestARunFailsIfItsNodeIsEmptiedMeanwhile`.

Topic: Backups and exports
