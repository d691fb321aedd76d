# 4188. Backups and restarts stop expiry

Found by a model that tested from outside. A lab was backed up, and each node restarted, within every grace. Nothing expired. No release had this.

**Cause.** Each process began [the wait for a backup](K7-a-backdated-claim-misses-every-backup.md) anew.

**Fix.** Heartbeats of such a lab say when the first node marked, and the wait runs from then.

**Test.** `TestRestartsInTurnDoNotProlongTheWaitForABackup`.

Topic: Expiry
