# 3058. One snapshot from the future ends all forgetting

Found by a model that tested from outside. A forget stopped at the first snapshot that was not old, and exited 0.

It now passes over one that is dated after the present. The test is `TestAWrongClockNeitherStopsNorHurriesForgetting`.

Topic: Backups and exports
