# A move onto the host of its second copies started no handover

A model showed this on five real nodes, after [reading had suggested it](1470-a-change-of-zone.md). Two nodes were cut off, one gave 201s, and it was then moved to the other's host. `one_copy_claims` stayed 0 on both, and that host's loss took the claims.

`Placement.Narrows` compared zones alone. It now also sees a peer come to share this node's host. A node that sees the move counts its log as having one copy, and hands it over to another host as soon as one is in reach.
A host that is lost before that still has both disks, as with a change of zone, so drain a machine before moving it.

`TestAMoveOntoTheHoldersHostGetsNewSecondCopies` in the simulation fails without it.

Topic: The mesh
