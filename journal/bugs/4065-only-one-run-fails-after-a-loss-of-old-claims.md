# 4065. Only one run fails after a loss of old claims

Found by a model that tried to break a draft of the rules for backups. After a loss of claims from before the horizon only one run fails. Later runs, --list, --check and the daily forget all say that all is well, for 30 days.

**Cause.** Added.Doubts is only that of the snapshot just made; the next run compares with that one and exits 0. Forget reports a doubt only once the snapshot is old enough to go, and --list has no column for it (LACKING is 0). So a job that runs every few minutes and alerts on its last result is red for one turn. de97a1f fails no run at all.

**Fix.** [What backups rest on](../design/what-backups-rest-on.md) has the rule that fixes it. It has no test of its own in the repository.

Topic: Backups and exports
