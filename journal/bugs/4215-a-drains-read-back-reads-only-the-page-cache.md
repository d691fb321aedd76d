# 4215. A drain's read-back reads only the page cache

Found by a model that tested from outside. The only holder's search for damage reads its page cache and not its disk, so a drain exits 0 and a 201 is
lost at the next reboot.

**Steps:** as 3455, but the bit flips on the medium, under a running node, which has just written those pages. In a lab of two the other node is
drained (exit 0), retired and wiped. The holder's disk is then mounted afresh, as at a reboot.

**Right:** the drain finds the damage while the leaver can still mend it, so the lab has every claim afterwards.

**Promise:** "Run `echomem drain` before you wipe a node or stop it for good, and none of its claims is lost" (docs/guarantees.md); the holder
"searches its disk for damage while this one can still mend it" (internal/mesh/drain.go).

**Cause:** Store.ReadBack uses plain reads, as the sweep does: nothing has POSIX_FADV_DONTNEED or O_DIRECT. CONTROL drops that file from the page
cache before the drain.

**Fix.** The search begins by flushing both logs and having the kernel drop their pages. It now reads the dictionaries and the list of dropped records too, which it had taken from memory.

**Test.** `TestAReadBackFindsDamageThatThePageCacheHides`. The case on a loop device holds.

**Cost.** The only holder's next reads of its log come from the disk. Only Linux can drop the pages, and a cache beneath the kernel's, such as ZFS's or the drive's, is not reached.
The hourly sweep still reads through the cache. It vouches for nothing, and would empty the cache of every node.

Topic: The mesh
