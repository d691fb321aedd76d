# 1470. A change of zone put both copies of a 201 in one

A model that tested the product lost 60 claims that had got 201, under `zones require`. It had restarted a node with the `zone` of one that was cut off, and then destroyed that zone.
Its run was not kept. This history loses the same:

1. A node of zone A is cut off together with zone C. That side has two zones, so it gives 201s.
2. The node restarts with `zone = "C"`, and announces that at once. Both copies are now in C. The other holder starts a handover, which cannot end.
3. C is destroyed.

| Option | Verdict |
| --- | --- |
| Keep the old zone until the claims are elsewhere | If the machine has moved, it goes on confirming as A while it stands in C. |
| Refuse to start until it is drained | A machine that has moved would have to run under its old label to drain, with the same fault. |
| **No zone until a node outside C has its log and pool** | Chosen. A node with no zone already neither gives nor takes a second copy, and its own address record remembers the wait across a crash. |

A zone that has no other node is entered at once, so relabelling still ends the 202s of a lab that is down to one zone.

No rule helps if the machine is in C when C is destroyed, before the handover has ended. The roster and the warning then at least say that it is not safely there. The guide says to drain a machine before moving it.

Reading found a second way. A node that is installed again from its bundle announces itself as joining, which loses to its old address record. For up to 5 s it then counted as in its old zone, to itself too.
It now answers that record in the same change that brings it.

Tests: `TestANodeEntersAZoneOnlyOnceAnotherHasItsClaims`, which got 404 for its 201s before the fix, and `TestANodeThatStartsFromItsBundleIsNeverSeenInItsOldZone`.

## A move in a lab with no zones

We asked whether a move can lose a 201 there. By reading, it cannot by itself: the second copy is on another host when the 201 is given, and the disk travels with its folder.
Two of five real nodes were cut off, and gave 100 201s. One of them then moved to a new address beside the other three. Each row is one run.

| Then | Lost |
| --- | --- |
| The other's disk is wiped, after a clean stop of the mover | 0 |
| The same, after a kill | 0 |
| The mover's disk is wiped, and the cut heals | 0 |
| Both are wiped | 100 |

The last is two disks, which such a lab does not promise to outlast. A move to the very host of the other copy starts no handover, as a change of zone does, so that host then has both disks. That was read, and not run.

## Two attempts at the rest

We built two rules that ask for a third copy, and simulated six nodes in three zones. The mover and zone C were cut off together, took 100 publishes on one node, and were destroyed.

| A 201 needs | Lost, published on the mover | Lost, published in C | 201s of 100 with one zone down |
| --- | --- | --- | --- |
| A peer in another zone, as now | 100 | 100 | 100 |
| Two peers, in different zones | 0 | 100 | 100 |
| Two peers, in two other zones | 0 | 0 | 0 |

The first does not fix it. The second breaks the promise that the other zones go on, and gives a lab of two zones no 201. Neither was kept.
Any rule that gives a 201 in two zones has this fault, since the move comes after the answer, and the loss can come before any program runs.

No system can tell its two histories apart, so it is now a limit in [the guarantees](../../docs/guarantees.md#no-answer-from-an-old-view).

Topic: The mesh
