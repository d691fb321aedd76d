# The slowest node in a heal

## The problem

After a 10-minute split on 800 nodes (89595a9), the median machine had the other side's claims in 14 s and the slowest in 38, against an aim of 20.
[real-machines.md](../measurements/real-machines.md) put that down to slow machines. But they were 1.6 times as slow, and took 2.7 times as long.

We read that run's samples again, a second apart for each node. The table has the median CPU, in µs, for each claim that a node gained while it was still pulling.

| Nodes whose machine finished in | Nodes | 3-7 s | 7-11 | 11-15 | 15-19 | 19-23 | 23-27 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 13 s | 455 | 20 | 24 | | | | |
| 14 to 17 | 264 | 24 | 26 | 40 | | | |
| 18 to 22 | 32 | 28 | 29 | 44 | 86 | | |
| Over 22 | 48 | 32 | 32 | 50 | 100 | 143 | 179 |

At its first pace the slowest group would have needed 12 s of CPU. It slowed fivefold, and began to just as the others finished. Meanwhile it received
twice the bytes for each claim, and finished nodes sent more than they received. The server made no difference: fast nodes took 12 s from a fast one, and 13 from the slowest.

## The cause

A node goes on asking for turns for 3 s after its backlog. By then only the slow nodes have old watermarks, so it asks them. Such a comparison finds nothing, but
it makes the slow node hash every id in the range that it has yet to pull. And a dear comparison with a busy peer was taken as a sign of a backlog, which renewed the search.
So the slow nodes served two comparisons at a time until they had finished.

This is the third form of one fault: comparing costs as much as two sets differ, and the node that is behind pays. The fixes in [healing.md](healing.md) went
with the offers, and the simulation could not miss them. It charges nothing for comparing, and its two sides' ids did not interleave.

| Option | Outcome |
| --- | --- |
| Never make a dear comparison with a busy peer | Not built. When one side has collected further, every comparison is dear at first, and in a heal every peer is busy. |
| End the search with the pull | Not built. A pull from a peer that is still filling brings only a part. |
| **Give up such a comparison, unless this node is not ready or has yet to pull its own backlog** (dd16df4) | Kept. |

At first any finished turn counted as that backlog. On two seeds of 31, a node spent its turn on a peer that had nothing, and then gave up on all the rest.

| Measure | Without | With |
| --- | --- | --- |
| Simulation of 16 nodes, one slow: the others' requests in 20 s, ten seeds | 1.1-13.5 MB | 0.001-0.17 MB |
| 8 real nodes, each 390,000 claims short, one on about 0.4 of a core: that one's CPU | 14.5 s | 9.4 s |
| Its time | 31.8 s | 28.2 s |

The real runs are one each, on a machine at a load of over 100, so only the CPU means much. Before the fix, answering comparisons was about 30% of that node's profile once the others
had finished. At 32 µs a claim and 0.8 of a core, the slowest group would take about 18 s with its start (extrapolated). The one [run on 800 nodes](../measurements/real-machines.md#the-heal-1)
since had half those cores, and collected in mid-heal, so it neither confirms nor refutes that.

A simulation of 200 nodes that were 60,000 claims short, with a price for each id read, showed little: 19.3 and 20.3 s before, and 18.6 and 18.4 after. Its comparisons end before the watermarks that they
bring have aged, so searches die out. Its slowest nodes take as long as slow ones that serve two backlogs would.

`TestHeal/tree -long`, on 16 nodes, had taken 46 s and 319 s of CPU on a machine of 8 cores. We ran it twice on 32 cores, which were busy with other work. At a load of 170 it took 22.8 s, and so failed
(160 s of CPU, 84b275f). At about 110, with priority, it took 19.0 s (141 s, d2fa858). It has not run on a quiet machine, and 8 cores could hardly meet its 20 s.

## What many seeds showed

We ran the whole simulation on seeds 5 to 17, and later on more. Every fault below passed on seeds 1 to 4.

| Seen | Cause | Then |
| --- | --- | --- |
| A fast node took up to 33 s to fill, on 4 seeds of 30 | It kept to a peer that gave it 200 claims a second. One bad machine could have held it for as long as it liked. | A starved backlog lets other pulls compare, and the first to get a turn replaces it. At most 11.1 s on 24 seeds. |
| A long heal took over 14 s, on 4 of 30 | A node heard of the heal only when the trees joined, up to 1.8 s late. It then spent half of its asks on its own side, and held out for an idle peer again after each part. | It seeks once any node in its tree pulls, skips level peers, and holds out only once. 11.1 to 13.8 s on 60 seeds; 12.6 is the work of a node that serves two. |
| The root received 1.52 blocks for each that it gained | It fetched the same ten claims from eight children at once. | A small pull waits for one that is fetching its first claim. |
| Answers took 61 to 66 bytes a missing claim, against 60 | Ids that are found behind an open span were not counted, so rivals listed on for two more rounds. | They count. |
| A second copy took 503 ms | The wait for a silent peer grew by a millisecond while it ran, and so began again. | It goes on to its new end. |
| One node stayed under a root that withholds | Most of the lab was beneath that node, so the other tree never looked larger. | It leaves its own subtree out of the comparison. |
| Blocks came twice in a large heal | The simulated network delivered a Confirm from a connection that had been reset in the split. | Mended in the simulation. |

We break off a slow pull only when another has been granted, and wait twice as long each time. Dropping it first would have been simpler, but behind one slow link
every peer is slow. With five equally slow peers, a node asked for about 30 turns without the doubling, and at most 8 with it.

Two rules that we tried went again. Asking a peer that had declined once more as soon as it could be shared changed nothing in 60 heals. Nor did listing no span whole in a small pull.
One that we deleted came back: without it, nodes that are not ready sent up to 0.9 blocks along the tree for each claim, on a quarter of the seeds.

Two tests of delay still fail on some seeds: that of a deep tree on 7 of 55 (4 before), and that of a burst on 2 of 40 (1 before). In the deep tree, the slowest 1% are claims
that cite a parent which their own node lacks. They wait for a wave to bring it, and then for another. We left that.

## Fetching a live claim's ancestors first

In a long heal `connected` falls as far as 1. The design was to fetch the ancestors of live claims ahead of the backlog, so that watermarks could pass it. We counted those ancestors in two logs,
taking the newest claims as the live ones of the other side, at 667 a second.

| Traffic | Backlog | After 1 s: live claims that wait; their ancestors | After 20 s |
| --- | --- | --- | --- |
| The fault tests' | 383,000 | 27%; 264 | 6%; 1,318 |
| `echomem load` | 1,000,000 | 59%; 31,079, up to 1,079 deep | 54%; 144,020 |

So it could be done, though under `load` a seventh of the backlog would be traced and read out of order. We did not build it, because it would not raise `connected`:

- A node of the other side is not covered until all of its backlog is held, by definition. Half of the lab is the most that could be won.
- This side's watermarks stop at the *gap*, and not at the orphans. A neighbour that has pulled any backlog cannot say which nodes' acknowledged claims are in it. It may have had a live claim from its
  peer before the tree brought it, and a node may acknowledge a claim that it first got in its backlog.
- Passing the gap would take two more rules beside the fetch: forwarding claims that are held already, and a proof in each mark, for each node, that the stream has no hole.

That is three rules in the part which decides whether an answer is right, to report 50% in place of 1 node for some seconds. Nodes stay ready meanwhile, and the figure is never too high.

## Wrong guesses

- That the heal was "bound by the slowest machine's CPU". It was, but most of that CPU was spent for other nodes. The samples had shown it all along, and nobody had divided one column by another.
- That a slow server holds its pullers back. It does in the simulation, whose processor takes jobs in turn, and did not on real machines.

Topic: Repair and readiness
