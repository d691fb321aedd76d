# 145. A split lost both witnesses

Found by a model that tested 0.2.0. Two agents saw one thing on two sides of a split that outlasted `--at-least`. Each side dropped its own as a lone claim, since each node collected when it liked.

With [cuts](../design/expiry-by-cuts.md) a move waits a grace for an absent node, and a node that is behind pulls before it drops. Waiting for ever left the store unbounded in 25 labs of 30 in the model, so a longer split can still lose both.

`TestWitnessesOnTwoSidesOfASplitMeetWithinTheGrace` and `TestWitnessesOnTwoSidesMeetBeforeACut` cover it. Both have a grace that is longer than the split, which hid that the fix was only half done: see [152](152-grace-overlapped-at-least.md).

Only a majority drops now, which saves both witnesses in [an even split](3521-both-halves-of-a-lab-drop-their-witness.md). The majority of an uneven one still drops its own, since a node that is cut off looks like a dead one. Waiting while disks have room was not built: a lab that always has a few dead machines would then run with all its disks full.

## Two histories

In both, a node falls silent at the same moment, and the majority then takes the same claims. In one it is dead for good, and the lab must drop its lone claims to level off. In the other it returns after any given time, with a second witness of any one of them.
So the majority would have to keep all, which no total allows. Waiting only when over a tenth of the lab is away was weighed too. It would gain the hours until the disks fill, and then stop every publish.

## Built: waiting while disks have room

No node led a drop while a permanent one was away, unless its disk was full or the policy said `--now`. In the simulation, three nodes kept 100 claims, and one was cut off for 20 graces.

| | The two witnesses | Claims held at the heal |
| --- | --- | --- |
| Without the wait | One was lost | About 1,000 |
| With it | Both stayed | 17,533 |

With one of six nodes dead, no cut came at all. So a lab that always has a dead machine would drop only after refusing publishes, and the rule was not kept.

**Left to try.** Each node keeps its own share of the lone observations that were dropped while nodes were away, by a hash of the finding. A node that returns asks for those of its findings before it drops.
With 800 nodes and three copies, a hundredth of each disk would hold over twice the total. It needs a second store and a new request, and expired text would stay on the disks.
