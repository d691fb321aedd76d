# 121: A flush failed at a start, and the node carried on

**Found by** a model's earlier check. Opening flushed every file of the store, and passed over an `EIO`. Linux reports such a failure once, so the next flush succeeded with nothing written.

**Fix.** It came with 0.3.0's other work. `disk.SyncAll` writes a file over itself when its flush fails, and `Open` treats the error as any lost flush: the store is opened again before it acknowledges anything.

**Test.** `TestAFlushThatFailsAtOpeningIsMadeGood`. The case that showed the bug, which makes the system call fail, now holds. **Cost:** none on a sound disk.

Topic: The store
