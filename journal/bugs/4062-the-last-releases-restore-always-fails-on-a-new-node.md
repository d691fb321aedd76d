# 4062. The last release's restore always fails on a new node

Found by a model that tried to break a draft of the rules for backups. The last release's `restore` always fails against an upgraded node, with advice that cannot work, and a lab that has lost every disk stays down.

**Cause.** server.restored takes the old tool's body, {}, for the challenge of another run: 410 "from before this one restarted ...; restore again". That comes after the whole load, for a folder and an export alike, and in a healthy lab too. 0.3.0's restore exits 0 and leaves the lab waiting, as before.

**Fix.** An old `restore` now succeeds on a node that does not wait. It cannot end a wait, since [that needs the operator's token](3620-any-agent-ends-the-wait-for-a-restore.md). `TestOnlyTheOperatorEndsTheWaitForARestore` holds both.

Topic: Backups and exports
