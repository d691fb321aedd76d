# 4321. A fast clock forgets the whole history

Found by a model that [read what backups rest on](../design/what-backups-rest-on.md). On a machine whose clock had leapt ahead, every earlier snapshot looked old.

A forget now refuses if the last run's clock was over an hour ahead of its lab's, and has not gone back. The test is `TestAWrongClockNeitherStopsNorHurriesForgetting`.

Topic: Clocks
