# 3301. A bad sector in the pool kept a node down

A model that tested from outside found it. The node exited at every start, though every claim in that file had long been accepted.

**Cause.** The pool's log is read whole at each start, and EIO ended that. So did EIO from the mark of the feature level.

**Fix.** With peers it is a gap like any other, and the file is kept. An unreadable mark is written again. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestAGateThatCannotBeReadIsDamagedAndIsWrittenAgain` and `TestAStoreWithPeersGetsOverABadSectorOrBitInAnyOneFile`, which failed before the fix.

Topic: The store
