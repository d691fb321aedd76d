# 2060. A lab in which every node catches up is slow to be ready

1,000 nodes on 32 machines of 8 cores rolled from 1a5a7f9 to 4b02af00, a machine a second, under 1,333 claims a second. Each rebuilt its index in about 9 s, so a quarter of the lab was down at once.
No node was ready for 40 s, with about 30 s of that after the last had started. The machines were full throughout, though few claims were stored. Every promise was kept.

## What is known

- **Nodes that catch up dial nearly everyone.** 100 real nodes on 8 shared cores were killed and started together under that load. Within 13 s they had 5,300 connections, about one for each pair, and all were ready after 17 s.
  A node that is not ready asks 10 to 20 random peers a second for a turn, and any peer that is pulling prolongs the search. That suits one node among ready ones. Here no peer has all that it lacks.
- **No one function is to blame.** In a profile of eight of those nodes (only 3.2 s of samples), the protocol's inputs took 31%, HTTP 16%, comparing ranges 15% and handshakes 7%.
- **Delay alone brings it on.** In the simulation, which charges nothing for a dial, 60 nodes whose jobs wait up to 50 ms are ready 0.7 s after the last start, with 3 comparisons each. At 200 ms they take 7.5 s and 37. That became its case.
- **The roots came last.** Their pulls took 9 to 18 s, against 1 to 5 s at three other nodes whose logs were read. They were ready about 10 s after most.

The likely loop was read from the code, and not shown. At a node that is not ready, over 64 missing claims are a backlog, which runs alone and stays off the trees. That leaves a gap on every tree link, so no watermark passes until the neighbour has pulled.
Under load the neighbour by then lacks over 64 claims itself.

## What was tried

Each is one run. The real ones were on a far busier machine than the run above, and no node was ready when any of them ended.

| Change | 100 real nodes: dials in 13 s | Simulation, 60 nodes: ready after | 150 nodes |
|---|---|---|---|
| None | 3,815 | 7.5 s | 12.9 s |
| Ask one peer a second while none is ready, unless a large backlog is known | | 8.0 s | 12.3 s |
| The same, whatever the backlog | 1,258 | | |
| That, and small pulls go on along the trees | 1,228 | 7.2 s | 12.1 s |

So the search causes most of the dials, but slowing it was not seen to make a lab ready sooner, and it was not kept. Sending small backlogs along the trees while no peer is ready has not been tried.

[A second run](../measurements/a-thousand-nodes.md) gave each node half a core. Under a third of the nodes were ready for 28 s, and none for about 10 s.

## Since then

The loop is now shown, with a second through the search. [Telling live claims apart](../design/telling-live-claims-from-a-backlog.md) took the case's comparisons from 31 a node to 19, on average over 12 seeds, against its limit of 15.
The lab was ready hardly sooner, and the change was not kept.

**Later.** [Late claims no longer count as a backlog](../design/live-work-comes-first.md). The case holds, and is now `TestNodesThatAllCatchUpAtOnceMakeFewComparisons`. The run on 1,000 machines has not been repeated, and on shared cores a rolling restart still refuses reads, which is [3102](3102-the-heal-after-a-restart-feeds-itself.md).

Topic: The mesh
