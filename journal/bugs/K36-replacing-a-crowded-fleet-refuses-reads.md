# K36. Replacing a crowded fleet refuses reads (open)

In [one run](../design/ephemeral-nodes.md) that replaced 200 ephemeral machines, healthy nodes refused 55 reads. The cause is not traced, and no fix has been tried.

Its case, `test/open/long/K36-replacing-a-crowded-fleet-refuses-reads.py`, has 6 permanent and 200 ephemeral nodes on four cores, and reads the permanent ones. These runs were at cd7f4c3e, on cores that other work shared.

| Replaced at a time | Replaced by the end | Reads refused |
| --- | --- | --- |
| 25, as in the case | 25; 25 | 8 of 382; 3 of 411 |
| 10 | 320 | 2 of 1,783 |
| None | 0 | 0 of 3,682 |

Each refusal said that the node was up to date with 1 or 2 of 6 nodes. All the processes share those cores, so this does not say whether nodes with machines of their own would refuse.

An earlier try ran `TestAFleetIsReplacedThreeTimesAndThenDiesAtOnce` with 100 slots on two cores. It ended before its reads were checked, since a new machine was not ready within a minute.

Topic: The mesh
