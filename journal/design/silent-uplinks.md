# When to leave an uplink, and which to take

## A frozen uplink

With a tenth of the machines frozen, the root among them, p99 among the rest must be at most 600 ms. On 24 nodes on four real
machines it was 785 ms (91b261c), and on 800 nodes 499 in a window with no burst (3976ed8). The simulation said about 400.

A node waited for its uplink's promised beat, plus 200 ms, plus twice the worst recent lateness of anything. That included the time
that a Confirm took, which is a peer's disk. With jobs of up to 25 ms the simulation gave figures like the real ones.

p99 in ms over 10 s, simulated, three seeds, with a quarter of 24 nodes or about a tenth of 800 frozen:

| | 24 nodes | 800 nodes |
| --- | --- | --- |
| Before | 877, 1,137, 1,151 | 556, 570, 599 |
| **Confirms keep their own lateness, 120 ms for 200, and dials overlap sooner** (26b76b0) | 720, 734, 736 | 417, 478, 489 |
| That, and waves a quarter as long for 500 ms after a link joins | 718, 726, 791 | 390, 430, 437 |

The 24 nodes are close to overload in this model. The last row was a trial beside main, dropped as one more rule for 40 ms.

On 800 real nodes (8bb4a76) the p99 was then 261 ms with a tenth killed, 543 frozen and 553 cut off. That is no better than the one earlier run, which had
no burst in its window, so the real machines have not shown a gain. The worst single nodes had 654 and 706.

## A ragged start

Nodes start in any order, so many first take a makeshift uplink. They moved after 5 s, and only while not late. On 60 nodes with two
cores we found a root with 2 children for a whole overloaded run, and on 200 real nodes one with 24 when the load began. The first
look is now after a second (105d701). Links changed in a timed run of 100 nodes went from 24 and 49 to 0.

## Sites

Ranks are hashes, so with two sites half of all links crossed between them, and each carried every claim.

| Option | |
| --- | --- |
| Ignore sites (before 6dea189) | Shallow, and the same on every node |
| Name the site in each node's record | Not built. It is one more thing to get wrong, and a new record format. |
| **Prefer an uplink at a quarter of the round trip** (6dea189) | The kernel's least round trip on the socket, which load does not lengthen |

Simulated: 200 nodes, 80 ms between sites, 100 claims a second, 40 s after the start, three seeds. The other side is the same code with
the preference switched off.

| Sites | Tree | Links that cross | Depth | p99 to spread, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | Blind | 105, 113, 115 | 3 | 354, 357, 339 | 81 |
| 2 | **Near** | 1 | 4, 6, 7 | 248, 252, 293 | 2 |
| 5 | Blind | 155, 160, 163 | 3 | 401, 371, 369 | 81 |
| 5 | **Near** | 4 | 10, 4, 5 | 356, 293, 286 | 80 |

At the lab's peak each crossing link is about 1 MB a second, so two sites trade 1 and not 110. The cost is depth: a node takes the first
near uplink that it finds. We expected that to cost latency, but a hop within a site is cheaper than a second crossing. A second copy is
now mostly at the publisher's own site, on another host. None of this was measured on a real slow link.

On 800 nodes the depth was 5 to 9, and the oldest watermark 2.0 to 3.2 s of the 4.75 allowed. Moving on to a much lower rank of the same level took a hop
or two off most trees, but left the deepest as it was and p99 no better (260 to 394 ms against 234 to 343), so it was dropped.

## Moving too soon

The quicker first look had a cost. While 95 nodes joined five on a saturated machine, a founder moved from its founder to a starved newcomer of lower rank, and then refused reads for 20 s.
No node now moves for 10 s after a newcomer appears or first gets level. That is tested in the simulation only.

Topic: Spreading claims
