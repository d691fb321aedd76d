# 5171. `upgrade finalize` misses a node whose system disk is full

Found by a model that tested the fix of [5061](5061-finalize-misses-a-full-node-that-has-gone-back.md) from outside. With `data/` on a disk that has room, and the rest of the folder on a full one, `finalize` still goes ahead beside a node that has gone back.

**Cause.** The node's report speaks only of the store's disk.

**Fix.** A node's report names the peers whose Hello gave a lower level than their address record. The roster's health shows those at level 3, unless the reporter is silent or the peer has since reported its level itself.
The node that went back passes reports on without that list, so a copy that has it replaces one that lacks it.

To doubt every report that has no level would need no new field. But any node of de97a1f strips the level in passing, so upgraded nodes would hold the lab back. That was not built.

**Test.** `TestPeersReportANodeThatWentBackWithoutAnnouncingIt`.
With the fix undone at cd7f4c3e, it failed. It passed without the rule that a whole report replaces one that the old node has stripped, so that rule now has
`TestAReportKeepsWhoWentBackThoughThatNodePassesItOnWithout`, which fails without it.

**Cost.** One optional field, which a sound lab never sends. Such a node is still missed while it is down or cut off.

Topic: Running a lab
