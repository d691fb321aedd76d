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

**Not fixed yet.** Left to try: drop the file's pages from the cache before reading it back.

Its case is `test/open/4215-a-drains-read-back-reads-only-the-page-cache.py`.
