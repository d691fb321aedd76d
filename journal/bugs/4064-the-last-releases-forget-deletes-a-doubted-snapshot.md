# 4064. The last release's forget deletes a doubted snapshot

Found by a model that tried to break a draft of the rules for backups. The last release's forget deletes a doubted snapshot in silence, and with it the last copy of a lost finding.

**Cause.** Doubts is a new optional key, and snapshotVersion is still 1, so de97a1f reads the snapshot as an ordinary one. It does refuse to forget if the newest snapshot is of a later version ("nothing was deleted"), so a higher version for as long as a doubt stands would stop it.

**Fix.** [What backups rest on](../design/what-backups-rest-on.md) has the rule that fixes it. It has no test of its own in the repository.

Topic: Backups and exports
