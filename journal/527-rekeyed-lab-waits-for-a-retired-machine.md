# 527. A lab that was all retired, and is rekeyed, waits for a machine that left long ago

**Found by** a model that read the fix for [390](390-new-node-in-an-all-retired-lab.md), which caused it. Each side of a split had retired the other, and all four nodes were then rekeyed. They gave 503 for good, waiting for a fifth that had been
drained and retired before.

**Cause.** Until some node has caught up, all retired nodes are on the roster, since only they may hold the lab's claims. A new key makes a disk untrusted, and untrusted nodes wait for all the others.

**It is open.** Its case is in `test/open`. Starting one node with `--assume-ready` is the guide's way out of such a wait. The fix for 390 stays, since that bug gave wrong answers.

| Try | Result |
| --- | --- |
| Count the rekeyed nodes beside the retired | Publishes were taken again, but reads still waited for the fifth. |
| Leave the retired out once one of their names is taken back | Not built. One node that is wiped and rekeyed would be ready and empty, which is 390. |
| Leave out those that were retired before the names that are back | Not built. The two sides of a split retire each other in either order, so two wiped nodes would pass over the two that hold the claims. |
