# 530: The pool's compaction ate the disk

**Found by** a model that tested disks. [531](531-a-file-each-second.md) and [532](532-purge-on-a-full-disk.md) have the same root.

**How it showed.** With 40 MB of pending claims and 25 MB free, the disk filled with no publish at all. Each 25 MB that was freed went within 2 s, until the pool's files held 196 MB.

**Cause.** A compaction copied every live block before it deleted any file. When the disk filled it kept the copies, and a second later it copied them all again.

**Fix.** It works a file at a time, the one with the fewest live bytes first, and deletes each before it copies the next. Dead files so go with no room at all. It starts no file that does
not fit, and that alone stops no publish: the work is owed, and is tried each second. It also runs when a release finds the disk full. Oldest first was rejected, since one full file at the front would block the dead ones behind it.

**Test.** `TestThePoolIsCompactedInLittleRoom` compacts 600 KB in 100 KB, and printed "the disk is full". The case that showed the bug now takes every publish, and ends with 39 MB.

**Cost.** A round of flushes for each file that has live blocks, where there was one in all, and 4 bytes of memory for each block meanwhile.

Topic: The store
