# Telling live claims from a backlog (not kept)

> Superseded by [Live work comes first, and late is not missing](live-work-comes-first.md).

## The problem

In a heal, or at a node that is not ready, a pull that finds over 64 claims is a backlog. In a busy lab that many are always on their way along the trees. So there were two loops ([3102](../bugs/3102-the-heal-after-a-restart-feeds-itself.md), [2060](../bugs/2060-a-lab-that-all-catches-up-is-slow-to-be-ready.md)):

- A backlog stays off the trees. Each neighbour then has a gap, pulls, and finds the next 64.
- A node that pulls a backlog says so, and a peer that hears it asks random peers for a turn. Each of those pulls finds 64 too. With only the first loop closed, 92% of such pulls on 100 real nodes were made during a search.

## The rule that we built

The puller cannot tell the two kinds apart, by their number or their dates. The peer can: it knows which claims it has lately named along its trees, and since when the puller has been in those.
So it marks a `Supply` as live. Those claims are listed on the puller's tree links, and leave no gap. A node says that it is pulling a backlog only once that is large, is from outside its trees, or has brought a claim that was not live.

## What was tried

2060's simulated case, on seeds 1 to 12: 60 nodes restart under load, and each job waits up to 200 ms.

| Variant | Comparisons for each node | All ready after, s |
| --- | --- | --- |
| None | 24 to 36 | 4.7 to 7.4 |
| Every live claim is told apart, in as many Supplies as that takes | 12 to 33 | 4.5 to 12.4 |
| **Only those after the last that is not live** | 12 to 24 | 4.7 to 7.4 |
| That, also for a starting node that is not yet in the peer's trees | 12 to 28 | 4.8 to 8.4 |
| The same, but a node still tells of every backlog | 22 to 39 | 4.6 to 8.6 |
| As the fourth, but a whole Fetch is live or none of it | 12 to 21 | 4.7 to 8.5 |

An earlier draft listed every small backlog, and took only large ones for backlogs at a ready node. It changed nothing in this case, on two seeds. A split's heal then received up to 13.7 blocks for each that it gained, since neighbours asked for what they were also pulling.

**No gain is shown on real nodes.** 3102's steps ran at a fixed rate with nine variants, this one and none among them, on a machine at a load of 50 to 260. In each, all 60 nodes that stayed up refused reads, and in four many did before any had been killed.
The logs did show a third loop. The start of 40 processes stops watermarks before any heal is known, so every node counts as catching up and searches. Keeping such a node established, and searching only for a large backlog, were both built. The noise hid any effect, so neither was kept.

## Wrong guesses

- That live claims should be no sign of a heal either. Receipts travel only in a heal, and only a heal keeps a node established, so that was left as it was.
- That one queue for the whole lab's processor would make the simulation show 3102. Every variant then collapsed alike, perhaps since that model batches nothing under load.

## Why it was not kept

It added a flag each to `Fetch` and `Supply`, and made neither case hold. With it `TestHeal/tree` also failed once on starved cores, at 1.62 times the missing bytes, and `ANodeThatHasItsBacklogSeeksNoMorePeers` failed on seed 4.
Both fail now and then without it, so we do not know that it was to blame. [On cores of its own](what-keeps-a-heal-going.md) it did no better.

Topic: Repair and readiness
