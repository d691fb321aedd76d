# 531: A full disk leaked a file each second

**Found by** a model that tested disks. The pool gained an empty file and a descriptor each second, until the node could not serve even once there was room.

**Cause.** Each try of a [compaction](530-pool-compaction-eats-the-disk.md) sealed the log, so its first write made a new file before it failed.

**Fix.** An empty last file is not sealed, but used. Any that are left over count as dead files, and go first.

**Test.** `TestTriesOnAFullDiskLeaveNoFiles` printed "the pool has 12 files, and had 2". **Cost:** none.

Topic: The store
