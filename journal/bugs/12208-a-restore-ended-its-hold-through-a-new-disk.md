# 12208: a restore ended its hold through a new disk

Found by a model testing real processes. A restore's node was cut off as it took the first piece, lost its disk, and was back within the command's retries.
The command sent the rest and ended the lab's hold. It then failed, but every node answered without the first piece.

**Cause.** The calls that end a restore check that the node has not restarted since it began. The one that ends the hold came before them, and checked nothing.

**Fix.** It takes the same challenge, so the hold stays until a restore has run whole through one opening of a store.

**Cost.** A plain restart of that node, which already failed the command, now also holds back reads until it is run again. A node of 0.6.0 makes no such check.

**Test.** `TestARestoreKeepsItsHoldIfItsNodeHasRestarted`.

Topic: Running a lab
