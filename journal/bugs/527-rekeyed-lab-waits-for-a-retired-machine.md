# 527. A lab that was all retired, and is rekeyed, waits for a machine that left long ago

**Found by** a model that read the fix for [390](390-new-node-in-an-all-retired-lab.md), which caused it. Each side of a split had retired the other, and all four nodes were then rekeyed. They gave 503 for good, waiting for a fifth that had been
drained and retired before.

**Cause.** Until some node has caught up, all retired nodes are on the roster, since only they may hold the lab's claims. A new key makes a disk untrusted, and untrusted nodes wait for all the others.

**Fix.** The records could not tell a retirement that followed another from one on the far side of a split. So each now says how many retirements its signer knew. If all after the first N knew those N, the lab went on without their nodes,
and they stay off the roster. Two or more nodes that had joined must be left, so that one wiped disk never stands for the lab. It also ends the cost of [155](155-every-node-retired.md): machines that left long ago no longer count in a lab that is all retired.

**Test.** `TestALabThatIsAllRetiredLeavesOutThoseThatItWentOnWithout` has thirteen histories, with and without splits. Without the fix it printed "the roster is abcde, want ab". The case now has all four nodes answer, at 4 of 4.

**Cost.** A retirement has a new key, 26, which the last release ignores. If the last retirements were signed by that release, or through a node that had missed earlier ones, all retired nodes count as before, and `--assume-ready` is the way out.
Where nodes were retired one by one, the last two stand for the lab, as they did just before.

| Try | Result |
| --- | --- |
| Note the `issued` of the last retirement that the signer knew | A side that retires twice then seems to know of the other side's, if those are older. The test caught it. |
| Count the rekeyed nodes beside the retired | Publishes were taken again, but reads still waited for the fifth. |
| Leave the retired out once one of their names is taken back | Not built. One node that is wiped and rekeyed would be ready and empty, which is 390. |
| Leave out those that were retired before the names that are back | Not built. The two sides of a split retire each other in either order, so two wiped nodes would pass over the two that hold the claims. |

Topic: Running a lab
