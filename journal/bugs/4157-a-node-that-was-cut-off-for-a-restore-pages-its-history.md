# 4157. A node that was cut off for a restore pages its history

Found by a model that tested from outside. As 3252, but the pager's node is cut off during the restore. It catches up after the heal, and its pager
pages every resolved bug.

**Steps:** three nodes. Bugs are paged, resolved, exported and dropped. Cut off the pager's node. Restore through another, which exits 0. Heal 35 s
later.

**Right:** no page, as when the heal comes after 10 s.

**Promise:** a restore "holds back every node's reads and streams" (docs/operations.md); cutting off a node never costs a right answer.

**Cause:** a watch leaps only over what came while its node held a hold (holds.Restored). Word of a hold is told for 30 s after its end, so a later
node follows the claims one by one.

**Fix.** A hold is now [a fact that every node saves](../design/holding-reads-for-a-restore.md), and each pull begins with word of it, however long ago it ended. Such a node passes over only claims that had expired ([4593](4593-a-node-that-was-down-for-a-restore-misses-live-pages.md)). The test is `TestANodeThatMissedARestoreKnowsWhereItsClaimsCame`.

**Still open for lost claims (4157b).** Those have not expired, so they page. We had a cut-off node pass over whatever was older than its watermarks. That ended these pages, but [hid a backdated bug](5113-a-cut-off-node-misses-a-backdated-bug.md), and was undone.
Left to try: have a restore name the resolves that it brings.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Backups and exports
