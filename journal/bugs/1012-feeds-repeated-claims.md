# 1012. Under a policy, feeds repeated claims

A model recorded 27 labs under load and faults, and feeds repeated claims in 26. Many were young when they first came, so [166](166-a-late-old-claim-goes-and-returns.md) did not explain them.

## Cause

We recorded six more labs of 0.3.0, of five nodes for 60 s, and set each repeat beside the nodes' `collected` lines.

| Faults | Labs | Repeats |
| --- | --- | --- |
| None | 2 | 0, 0 |
| Kills and stops | 1 | 20 |
| All | 3 | 9, 0, 0 |

Every one of the 13 claims had been held for 20 to 50 s, was dropped, and came back. Five came within 0.2 s of the lab's first drop, and the rest 1.5 to 8 s later, as a node that was late or had been down followed the cut.

We first took all 13 for one cause, from a script that wrongly matched every claim to every finding. Traced properly there are two.

- **Nine had a retraction in their finding** in the five seconds before the drop. That is [790](790-retraction-between-markings.md), which is far more common than we had thought: a node that restarts marks again, after the count has fallen. [Seal, then mark](../design/seal-then-mark.md) ends it.
- **Four were cited or joined by a new claim** on a node that had yet to drop. No node made a mistake. It must keep what the new claim needs, the others must take that back, and it gets a new place in their order of acceptance. The feed showed it as new.

The rest of this page is about the second.

## Options

| Option | What is against it |
| --- | --- |
| Hold the publishes that touch a doomed claim until all nodes have dropped | Two more rounds over the lab at each cut, with publishes waiting. It does nothing for a node that was down. |
| Have a late node spare nothing for claims that came after the cut | It throws away a second witness that the lab still holds. |
| Show no claim that is older than the horizon | One that this node has never held would be missed. |
| Keep the dropped ids in memory | A cut of the target's store drops 50 million, and a restart forgets them. |
| **Leave the dropped ids in the index for a while** | Chosen. |

## Fix

The table of ids already keeps a dropped claim's entry until it is sieved. The sieve now leaves those of the last drops, up to half as many as the claims held, or 10,000. A claim that finds its own dead entry stores its former seq after
its new one, which 0.3.0 ignores. A feed's event id says where the feed began, and it passes over a claim whose former seq lies after that. One that began later still shows it, so no reader gets a gap.

By estimate the ids cost up to 22 bytes for each claim held. A feed looks an id up only while a returned claim is ahead of it, or for what was accepted before the node started.
With the seeds that gave 20 and 9 repeats, two labs gave none. Timing does not repeat and most labs gave none before, so the proof is `TestAFeedShowsAClaimOnceThoughItIsDroppedAndComesBack`, which fails on 0.3.0.

A claim still shows again if its id has been sieved: it comes back many cuts later, or was an early one in a drop of over a third of the store.

**What it would have hidden.** The history checker finds needless returns by their repeats in a feed. So the fault tests of expiry run a build whose feeds still show them, and one runs both builds.

Topic: Watches and the pager
