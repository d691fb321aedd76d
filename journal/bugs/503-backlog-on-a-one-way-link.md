# 503. A backlog did not cross a link that only one end can open

Found by a model that tested the mesh. C could dial B and B could dial A, as through firewalls. 90 s after a heal, A, B and C held 1, 201 and 201 of 201 claims.

**Cause.** A backlog stays off the trees: the tree link reports a gap, and the neighbour pulls on a repair link. It had to dial that itself, and when the dial failed the request lapsed.
Only an audit by the other end helped, every 30 s at best, and never while that end was not ready.

**Fix.** When a dial for a pull goes unanswered, the node sends `CallBack` on each link with that peer that is waiting for the pull. The peer opens a repair link, on which either end may pull.
That covers whatever has left a link out of sync, tree and copy links alike. A call back asks for no pull of its own, so two nodes cannot keep each other dialling, and it is bounded like any other dial.

| Other ways, not built | Why not |
| --- | --- |
| The end that leaves a gap dials | It does not know of the other causes: a missing parent, a cut, a handover. |
| Pull on the tree link | Live claims and heartbeats would queue behind the backlog. |
| Ask at once, without dialling first | Every heal would open two links where one does. |

A first draft asked on every open link, and so also into each fresh split, to no purpose. That shifted the simulation's draws, and showed the older [bug 517](517-healed-nodes-crowd-a-slow-one.md) on seed 2.
The narrower rule leaves those draws alone. It does nothing for 517.

**Test.** `TestABacklogCrossesLinksThatOnlyOneEndCanOpen` has chains of three and seven nodes, in which each can dial only the next, with the backlog at either end. Without the fix, all five in which it
must travel the way of the dials gave "not agreed within 1m0s". With it they took 2 to 10 s. On real processes the three nodes agree 2 s after the heal.

**Cost.** One new kind of frame, which a node that does not know it skips. Each such hop waits for one dial to fail. Two nodes of which neither can dial any more get no repair link, even if an older link survives.

Topic: The mesh
