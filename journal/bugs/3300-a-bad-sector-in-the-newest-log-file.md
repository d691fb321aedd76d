# 3300. A bad sector in the newest file of the log kept a node down

A model that tested from outside found it. With one sector giving EIO on btrfs, the node exited at every start, though both peers had every claim.

**Cause.** A file that might hold records beyond the index had to be readable, and the last always might.

**Fix.** The file is read past the error and not appended to. Damage among indexed claims is mended, and any beyond them is a loss. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestAStoreWithPeersGetsOverABadSectorOrBitInAnyOneFile`, which failed before the fix.

Topic: The store
