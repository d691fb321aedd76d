# 3100. A heal between two sites starts its pulls over

Found by a model that tested from outside. Two sites that share one link take over a minute to heal, though the link carries all that they lack in
seconds.

**Steps:** 40 nodes in two zones, joined by 50 Mbit/s each way. Split them, let each side take 36,000 claims, and heal. The link carries those once in
under 3 s.

**Right:** one digest within 60 s.

**Promise:** "Within 60 s of a heal, all connected peers hold the same claims and counts. ... The missing claims must fit through the network, the
processors and the disk in that time" (docs/guarantees.md).

**Cause:** internal/mesh/repair. Every node pulls across the link (a limit that protocol.md names), so every pull is starved (pace.go, isStarved).
rivals.go (replaces) then drops it for another peer behind the same link, with all that was on its way, and the new pull lists the same ids again
before a block comes. CONTROL=1 leaves the link unlimited.

**Fix.** Nodes whose pulls across are starved [stand back](../design/standing-back.md) one by one, and pull from their own side.

**Test.** `TestABacklogCrossesASharedLinkAFewTimes`, in the simulation, which now has a shared link.
With the first form of the fix, the case above agreed in 21 s on a crowded machine, and 110 MB crossed.

Topic: The mesh
