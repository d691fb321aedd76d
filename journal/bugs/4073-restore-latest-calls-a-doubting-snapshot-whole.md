# 4073. Restore latest calls a doubting snapshot whole

Found by a model that tried to break a draft of the rules for backups. `restore --latest` exits 0 with no word of a doubt that its own snapshot records, and the lab then answers without a confirmed finding that the folder holds.

**Cause.** Folder.Restore does not look at Doubts. de97a1f fails too.

**Fix.** [What backups rest on](../design/what-backups-rest-on.md) has the rule that fixes it. It has no test of its own in the repository.

Topic: Backups and exports
