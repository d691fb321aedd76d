# 3310. A bad last sector of an index column left a node unwritable

A model that tested from outside found it. The node logged `mended the index`, and then failed every commit with EIO.

**Cause.** The system must read a sector to write a part of it. Both the mending and each append wrote only a part.

**Fix.** An append that meets this writes the sector whole, from the parity. A reader cannot, since its padding might cover what a commit has just written. If that fails too, the index is rebuilt.

**Test.** `TestACommitGetsPastAnUnreadableEndOfAnyFile`, which failed before the fix.

Topic: The store
