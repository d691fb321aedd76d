# 13100. A machine that freezes with its clocks for under 5 s, as a split begins, makes other nodes claim more coverage than they have for that long

A model found this on real processes. It is open. [Its case](../../test/open/13100-a-short-freeze-keeps-its-links-and-makes-old-watermarks-young.py) is expected to fail.

A machine that freezes, clocks and all, for too short a time to lose its links still makes sound nodes claim the whole lab in a split: 404 at 5/5 for a 201 from before their `synced_at`.

**Steps:** five nodes. Two are cut off just as C's machine freezes for 3 s, and give a 201. C wakes on the side of A and B, which never froze. CONTROL lets C's clocks run on through the same pause.

**Right:** whenever A and B say 5/5, their `synced_at` is from before the split.

**Promise:** The fix of 10850 and 12004 is said to miss only a freeze of under a second.

**Cause:** mesh/protocol/host.go:Opened asks MayHaveFrozen only of a Hello. A link that outlives the freeze has no new one, so coverage.go:AgesFrom leaves nothing out, and the ages are short by the freeze.
Fix (not tried): in links/opening.go:Hear keep the link's highest heartbeat.Clock - now, which no delay can raise, and when that has grown by a second call VouchOnlyFrom(now). That comes before the fresh reading is echoed.

Topic: The mesh
