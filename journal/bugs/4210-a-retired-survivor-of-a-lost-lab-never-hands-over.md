# 4210. A retired survivor of a lost lab never hands over

Found by a model that tested from outside. After the recipe for a lost lab, a surviving machine that is retired never hands over the 201s that it
alone holds.

**Steps:** back up a lab of four. One more claim gets 201. The three founders' machines are lost, and the fourth is only switched off. Follow "Back up
and restore": `cluster init --authority`, `restore`, and `retire` the fourth. Then start it again, with its disk.

**Right:** the lab gets that claim, as at de97a1f.

**Promise:** "Keep their disks if you can: started again, a retired node takes no publishes, but hands over what it alone holds" (docs/operations.md).
A 201 is lost only with both of its disks.

**Cause:** TLS.Peer refuses any key of another founding (View.apart), even one that this lab's operator has restored and then retired, which is what
ErrOtherFounding tells him to do. CONTROL rekeys the machine instead.

**Fix.** A retirement names its founding, and a node links with a founding that has retired it. [The design](../design/a-survivor-hands-over.md) says how it learns of that, and what keeps a rehearsal out.
The test is `TestOnlyAStrandedSurvivorLinksWithTheFoundingThatRetiredIt`.

## What is left

A survivor that knows no founder's address, whose name a founder has taken, or that is in touch with most of its old lab, keeps its claims until it is rekeyed. Each holds and hears what a live node does beside a rehearsal:

| The survivor | The live node |
| --- | --- |
| It would have to believe a founder that dials it. | It is on the small side of a split, and a rehearsal dials it. |
| Its name has a later key in the new founding. | So has that of each live node whose name the rehearsal uses. |
| Most of its lab runs. | So does most of the live lab. |

A live node that took the word would end the live lab's keys at the heal. So only the operator's rekey moves such a machine.

## An attempt at the first

We had the new lab dial its retired nodes of earlier foundings, and show each its retirement. A node took that only if it had been out of touch with most of its lab for 15 s. The case then held: the lab got the claim.

Then a rehearsal retired one node of a live lab of four, as the recipe says, and came within reach while that node was cut off for 50 s. The node took the rehearsal's word. It still answered its agents with 403 at 40 s and at 90 s after the heal, in two runs, where it now gives 201.
A large lab always has some machines cut off, and its rehearsal retires nearly all of them. So that would bring back 3705, to save a rekey. It was not kept.

**Ended** by `echomem salvage`, which [takes the place of the handover](../design/what-an-export-vouches-for.md). Test: `TestSalvageBringsWhatAStoppedNodeAloneHolds`.

Topic: Running a lab
