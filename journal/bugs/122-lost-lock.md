# 122: With `lock` deleted, `verify` cut a live node's log

**Found by** a model that tested disks. 11 of 9,881 claims that had got a 201 were gone.

**Cause.** The lock was on a file, so deleting that freed the folder. `verify` then took a record that was being appended for a torn one, and truncated the log.

**Fix.** The folder itself is locked too, which also keeps out a second `serve`. The file's lock stays, for older releases and for file systems that lock no folder. And `verify`
[can no longer write](123-verify-changed-the-store.md).

**Test.** `TestAFolderStaysTakenWithoutItsLockFile` printed "verify gave <nil>". **Cost:** one descriptor.

Topic: The store
