# 5171. `upgrade finalize` misses a node whose system disk is full

Found by a model that tested the fix of [5061](5061-finalize-misses-a-full-node-that-has-gone-back.md) from outside. With `data/` on a disk that has room, and the rest of the folder on a full one, `finalize` still goes ahead beside a node that has gone back.

**Cause.** The node's report speaks only of the store's disk.

**Not fixed yet.** Left to try: have its peers report the level that it gives on their links.

Its case is `test/open/5171-finalize-misses-a-node-whose-system-disk-is-full.py`.
