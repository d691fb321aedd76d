# 4061. An unbroken majority excuses a lost sites claims

Found by a model that tried to break a draft of the rules for backups. A majority that stays "unbroken" excuses the loss of 201s that it never held: the run exits 0 through the same, refilled node, and a forget deletes their last copy.

**Cause.** snapshot.explains accepts an equal Unbroken before it looks at WholeSince. Unbroken speaks only for claims that most of the lab had, and a snapshot also has those that its node has not shared yet (a 202 `local` needs only one lost disk). The refilled node takes the name back from its peers. de97a1f fails too.

**Fix.** [What backups rest on](../design/what-backups-rest-on.md) has the rule that fixes it. It has no test of its own in the repository.

Topic: Backups and exports
