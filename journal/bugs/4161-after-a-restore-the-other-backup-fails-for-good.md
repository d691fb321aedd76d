# 4161. After a restore the other backup fails for good

Found by a model that tried to break a draft of the rules for backups. After a whole restore from one of two folders, every run into the other fails, though the lab got back all of its claims.

**Cause.** a restore leaves only the bookmark of its own snapshot. A snapshot does not keep the others that its node held.

**Fix.** [What backups rest on](../design/what-backups-rest-on.md) has the rule that fixes it. The test is `TestARestoreFromOneFolderSatisfiesAnEarlierOne`.

Topic: Backups and exports
