# 145. A split lost both witnesses

**Superseded** by [expiry waits, and records](../design/expiry-waits-and-records.md): no drop is now led while over a tenth of the lab is away. For fewer, the two histories below remain a limit, after [a third try](../design/waiting-for-any-absent-node.md) too.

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

## Built: a shelf of dropped observations

The idea was that each node keeps a share of the lone observations that are dropped while nodes are away, by a hash of the finding. With 800 nodes and three copies, a hundredth of each disk would hold over twice the total.

We built the part that needs no new request. Each node kept all that it dropped, in memory. Before a marking it took back those whose finding had gained an old observation. These are real processes, one run each.

| Cut off | Without the shelf | With it |
| --- | --- | --- |
| One node of three | The finding is gone | Its count is 2 |
| Two nodes of five | The finding is gone | The finding is gone |

A lone node spares its witness, since no peer has been offered it, and so the majority hears of it. Two nodes have shared theirs, and drop it as they follow the cut. Each witness then lies on its own side's shelf.

It was not kept, for that and for two reasons that come from reading.

- A lab that always has a dead machine would always fill its shelves. Expired text, withheld or not, would stay on the disks, against what the manual promises.
- A shelved witness can outlast the resolve that closed it, and would come back without it, as in [4190](4190-under-a-total-a-returning-node-reopens-a-fixed-bug.md).

**Left to try.** After a heal the two sides compare their shelves by finding, and each shelf also keeps what holds its witnesses down. That is a second replicated store with an expiry of its own.
A longer `--at-least` or `--grace` buys the same time today, with more disk.

Topic: Expiry
