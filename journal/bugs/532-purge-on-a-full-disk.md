# 532: A purge on a full disk failed, hid its claims, and was undone by a restart

**Found by** a model that tested disks. The purge exited 3 and freed nothing. The claims were 404, and 202 again after a restart.

**Cause.** It forgot the claims first, and its only durable step was a compaction that had to copy all that stayed before it deleted anything.

**Fix.** [Compaction](530-pool-compaction-eats-the-disk.md) now frees dead files first. The purge works out beforehand how much room it will need, gives up the reserve if need be, and otherwise refuses
with nothing changed. The pool's bytes now count towards the reserve, since a node that was full of pending claims had none.

**Test.** `TestAPurgeOnAFullDiskIsWholeOrChangesNothing` printed 100 pending, and 600 after a power cut.

**Cost.** One more pass over the pool's memory. If another program takes the room in mid-purge, it reports the error and finishes later; a restart before then brings the rest back.

Topic: The store
