# Answering throughout a heal

> Superseded by [Receipts: a watermark that passes a backlog](receipts.md).

## The problem

A node that is ready as a heal begins should refuse no read and no publish. With 160 nodes on four slow cores, 25 and 47 refused reads, with or without a policy
([expiry-by-cuts.md](expiry-by-cuts.md#the-heal)). With two trees, four nodes on half a core each refused a fifth of their publishes in the heal of a 15-minute split.

We logged the inputs of each refusal, and the end of each pull, on real processes. The machine was crowded (a load of 60 to 180 on 32 cores), which made the faults easy to see and the times worthless.

## Three causes (51b829d)

**The sign of a heal lasted no longer than a watermark.** While nodes pull, no watermarks pass, and a node stays ready on a sign that some backlog in its trees has made progress. That sign lived 4.3 s,
and was aged on its way as a watermark is. The node that we caught had all 160 in its trees, and a sign that had run out 9 ms before. After the last claim has come, every link must still be compared again and
the watermarks must go up and down, and in that run the nodes made 6,500 pulls in the 10 s that this took. A node that has lapsed is not ready again until it covers 45%.

| Option | Outcome |
| --- | --- |
| Let the sign live 20 s | Not built. Cuts, audits and moves in the trees would wait for it too. |
| Count each finished comparison as progress | Not built. A lab that compares for ever and never gets in sync would stay ready. |
| Stay ready until 45% of the watermarks are from after the last sign, for 20 s at most | Built first, and enough for 160 nodes. It failed on [800](#on-800-nodes). Flow control still goes by it. |
| **Stay ready for 20 s after the sign has run out** | Kept. Only readiness waits so long. |

**A queue was judged by a pace that the backlog had set.** Flow control multiplies the bytes that wait by the store's recent time for a byte. A few live claims that had waited a second behind a backlog made that time enormous,
and a root's figure is added to every node's. The lab was said to be 4.7 to 17.8 s behind, at 40 claims a second. In a heal a queue now counts as a second for each MiB, about the lab's peak, unless its own pace is better.
A true overload still fills it, so the window still fails closed.

**One refusal before a heal lasted through it.** A heal that follows a refusal is taken for a result of the overload, and gets half the window, not a wider one. Each refusal renewed that, and a node in a heal is always beyond 200 ms.
In one run a stall of the machine began it, and nodes went on refusing for 40 s. Now a node notes whether the lab was split as it began to refuse. If so, the heal is not the overload's doing.

| | Before | After |
| --- | --- | --- |
| Four real nodes, one run each: 429s of about 25,400 publishes | 5,324 | 0; and 0 of 21,700 in a later run |
| 160 real nodes on four cores, two runs each: nodes that refused reads; 429s of about 960 | 1 and 1; 99 in the run that counted them | 0 and 0; 0 and 0 |
| Simulation, 16 nodes that cannot compare for 18 s: reads | Refused | Answered |
| Simulation, an overload that ends 3 s before the heal: 429s | 302 | 0 |

## Turns that nobody asked for (ddaa425)

With two trees `TestAPolicyHardlySlowsAHeal` failed, and the policy had nothing to do with it. A heal took 12 s if every node served one other, and 14 to 16 if any served more, which was a matter of chance.
A pull asks for a turn with its next request. One that proved large only with its last answer had no next request, and fetched without. And in its 0.8 s of holding out, a node could ask just eight peers.

| Eight seeds: the mean and the worst of 16 heals, with no policy or one that bites | Seconds | Where both halves had cut |
| --- | --- | --- |
| As it was | 13.2, 15.8 | 11.6, 14.0 |
| Asking every 50 ms while it holds out | 12.9, 15.8 | 11.2, 13.9 |
| A last request, only for the turn | 12.8, 14.7 | 10.1, 11.0 |
| **Both** | 12.2, 14.2 | 9.7, 9.9 |

## On 800 nodes

At 3409d2f, with half a core each, 800 nodes that were 420,000 claims short had equal digests after about 77 s, against an aim of 45. Nobody refused a read until the cut, below.
The median machine had its backlog after 29 s, all but two after 43, and the slowest after 57. Of the nodes, 506 served one backlog and 146 two.

| Seen | Cause | Then |
| --- | --- | --- |
| A cut began at 62 s, as the sets became equal, and the slowest machine followed it at 77. Nine nodes refused reads for a few seconds meanwhile. | The grace was 10 s, and no watermark had passed for longer. So every node looked absent, and the first to mark dropped at once. | A node in the trees is never absent (9f9bef6). In the simulation, nodes were 8 s at different cuts without that, and at most 2 with it. |
| Nodes of the slowest machine took from 41 to 57 s, though most served nobody. | Not established. We suspect comparisons by those that had finished, as in [slowest-node-in-a-heal.md](slowest-node-in-a-heal.md). | Such a node asks a fifth as often (2b5d896). On 160 real nodes the pulls fell from 7,163 to 4,509, in one run each, of which the second was half as long. |

A second run, at 144e2bd with those two changes, took 59 to 61 s. The slowest machine had its backlog after 41 s, and the last pull ended at 44. It showed two more faults:

| Seen | Cause | Then |
| --- | --- | --- |
| 342 nodes refused reads for a second or two, 9 s after the last pull. | Their watermarks had come back, which ended their grace. Then all that had waited for the heal began at once: 700 moves in the trees, and every node's marking. The watermarks stopped again. | The grace lasts its full 20 s. The price is that a node which is cut off in that time answers for 5 s and a little more, in place of 4.3. Its `connected` is still right. |
| In profiles of 50 nodes from 30 to 40 s, comparing was 45% of the CPU. | Nodes were by then fetching some thousands of live claims at a time. That made a pull large, and a large pull was not given up when it proved expensive. So it went through all that a slow peer lacked. | It is given up too. In the simulation the others' requests fell from 0.5-5.3 MB to 0.04-0.22, and claims that only the slow node held came up to 4.5 s later. |

Neither change had run on 800 nodes when this was written. In that run some node also lacked one claim from 46 to 55 s, and we did not find out why.

A node that has just pulled a backlog also gives up a comparison that has cost 4 KiB and found little (3ed99a0). It had sent 31 KB of prints to each peer that was behind. In `TestHeal` the worst node then received 1.27 to 1.32 times its missing bytes,
against 1.41 and 1.44. The price is that a claim which only such a peer holds may wait 3 s: two simulated heals of three took 3.3 and 3.6 s, where they had taken 1.

## `connected` still falls

The aim was again that it never fall below a node's own side. With two trees one could stay on its own side until the heal had ended, and carry that side's watermarks. We did not build that.

- A watermark says that this node holds all that another has acknowledged. As soon as a neighbour has part of the backlog, its agents can cite it, and nobody can accept such a claim without that part. So
  the figure must fall unless ancestors are fetched first, whatever carries the watermarks. It would have held in our benchmark, whose halves cite only their own claims, and not in a lab.
- The one rule of coverage is that holding all of a peer's log gives its watermarks. A tree that left the backlog out would need a second kind of watermark, which a pull does not give, and a proof for claims that a node acknowledges after pulling them.

A mistake in either makes the figure too high. Today it is too low for as long as the heal lasts.

## Wrong guesses

- That nodes lapsed because their trees fell apart under the load. Their trees were whole.
- That the benchmark was a bystander. It scraped every node four times a second, and now only the first that is behind.

Topic: Repair and readiness
