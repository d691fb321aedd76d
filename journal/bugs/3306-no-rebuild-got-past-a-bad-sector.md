# 3306. No rebuild got past a bad sector

A model that tested from outside found it. A node with one unreadable sector never started again after an upgrade, or after ten minutes without peers.

**Cause.** Only the mender read past EIO, and it needs an index.

**Fix.** With peers, a replay reads past it and reports a loss. Without, the error gives the commands. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestAStoreWithNoPeersGivesUpNoSectorUnasked` and `TestAStoreWithPeersGetsOverABadSectorOrBitInAnyOneFile`, which failed before the fix.

Topic: The store
