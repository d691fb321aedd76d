# 549. One agent's flood of batches has its neighbours' publishes refused

Found by a model that wrote `TestNoCallTakesANodePastItsMemory`. One agent had 70 batches of 1,000 claims in flight, within its share. In one run of four, on a crowded machine, another agent's publish got 429: "claims are being published faster than the lab can take them".

The lab's window (`mesh/flow/gate.go`) has one queue for all agents, and refuses all that wait once the first has waited for a second.

With batches that grow to 64 MiB, 117 to 145 of 300 publishes were refused. Batches of small claims caused none.

**First fix.** Only one batch of each agent waits in that queue (`api/line.go`). Its others wait in a line of its own, which refuses a newcomer once the oldest has waited for a second. The mesh is unchanged. In eight runs of the case nothing was then refused.

**Test.** Without the fix `TestAnAgentsBacklogOfBatchesWaitsOutsideTheLabsQueue` found ten batches in the lab's queue.

**Cost.** A batch can wait 6 s in its line before its 6 s in the queue.

**What that left.** Once the lab itself is behind, all agents are still refused alike. With the whole lab on one or two cores of a crowded machine, two runs of three had 39 and 257 refused, and an earlier form of the fix had 107 in one run of six.
With four agents flooding, on that crowded machine, about 280 were refused. The queue itself would have to know the agents.
Storing only one large batch at a time, as well, passed five runs of five. It was left out, since the second batch could then wait past the 45 s after which clients give up.

**Fixed** by [serving agents in turn](../design/serving-agents-in-turn.md), which replaced that line. All 300 publishes then got 201. The tests are `TestAgentsThatFloodAreServedInTurn` and `TestAVastBatchPassesInPiecesAndKeepsNobodyOut`.

Topic: The mesh
