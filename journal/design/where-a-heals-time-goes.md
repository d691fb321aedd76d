# Where a heal's time goes

## The problem

The other side's claims of a ten-minute split are about 18 s of work for a node on half a core. [800 nodes](../measurements/real-machines.md) took 57 s.
The aim was the last node within 1.3 times its own work, and 30 s at full size. **Neither is shown to be met.** No lab of 800 real nodes ran this time.

## Two instruments

`bench/heal` now samples each node. It calls *own work* the time that the median node's cores need for all that it gained, at what a claim cost it between 20% and 80% of its backlog.
That includes serving one other, so it flatters the ratio by about a tenth.

`TestWhereALargeHealsTimeGoes` gives the simulation what it had lacked: sides whose ids interleave, chains of pending claims, and a price for each id that a comparison reads.

    go test ./internal/mesh/simulation -run WhereALarge -nodes 800 -backlog 20000 -v

| Seconds, on 800 simulated nodes, before the changes below | Median | The slowest node |
| --- | --- | --- |
| Until the first fiftieth of the backlog, of which 0.4 is work | 1.7 | 4.8 |
| Storing: 18 for the backlog, and the rest for released and live claims | 22.2 | 23.1 |
| Serving | 4.5 | 9.0 |
| Comparing | 2.3 | 2.9 |
| Blocks that came twice | 0.2 | 0.6 |
| Until it held all | 36.2 | 41.1 |

100 nodes took 35 s, and so did 50. So size itself adds only the late start of the unluckiest node. The median node has nine tenths after 22 s, and then waits for claims that lie in slower nodes' pools.
The simulation charges a quarter of a claim for serving it, which is about twice the true price.

200 real nodes, with an eighth of a core each on a quiet machine of 32 EPYC cores, were 84,000 claims short. One run each, also before the changes:

| Case | Own work, s | 95% on the median node; on the last | Agreed, s | Ratio |
| --- | --- | --- | --- | --- |
| No load | 12.0 | 12.4; 15.5 | 15.9 | 1.33 |
| A cut falls due | 11.0 | 11.1; 15.3 | 15.7, and at the new horizon 21.6 | 1.42 |
| 333 claims a second, which is the usual load for those cores | 13.4 | 12.8; 20.5 | 21.7 | 1.62 |

With no load the cores were busy nine tenths of the time, so little is lost in waiting. Under load a few nodes finish far later. We infer that they share a core with a root or an inner node, and did not trace it.

Read beside the logs of the 800, the 57 s are then about: 18 of own work; 9 of serving, comparing and released claims, which made the median pull 27 s; 18 because the slowest machine took 45 s; and 11 of [tail](the-tail-of-a-heal.md).
No schedule wins back the third part.

## What we changed

Comparing was the largest cost that need not be paid. With chains of pending claims it was a quarter of a heal's CPU. A trace of every pull showed why: nearly all were made after a node had its backlog.

| Seen | Change |
| --- | --- |
| Each round of each comparison folded the new claims into the range tree. Released claims land in every leaf, so that hashed it all again. | A pull folds once, as it begins. It promises only what the peer then held. This replaces the tree that had only ids. |
| Nodes went on asking random peers for turns, and each dial starts a pull both ways. | The search ends once watermarks show that the other side's backlog is here. |
| Pulls that had given way to the backlog all began as it ended, folded at both ends, and gave way to each other. | They are forgotten. |
| A later pull of over 64 claims left a gap, so each neighbour compared again. | Its claims are listed. |

48 real nodes on six cores of a busy machine. The CPU is that of comparing, on all nodes together, with one figure for each run.

| Variant | CPU, s | Pulls | Ratio |
| --- | --- | --- | --- |
| Before | 13.2, 14.6 | 2,076; 1,875 | 1.64, 1.55 |
| **All four** | 7.6, 10.1 | 1,122; 1,359 | 1.53, 1.56 |
| Those, and a wait of a third of the pull's length before comparing with neighbours | 5.9, 5.0 | 1,012; 927 | 1.58, 1.41 |

We tried the changes one by one only in the simulation, on 32 nodes. There the single fold and the listing changed nothing, and ending the search took a node's comparisons from 11 to 7.
On real nodes, in another lab, all but the third took comparing from 28 s to 21.

The wait was the best of the three, and is not kept. `TestALongHealIsSharedOutAndRefusesNothing` then missed its 14 s on all four seeds: some claims come only by that comparison.

**On 200 real nodes the changes showed no gain in time.** With 7% of claims pending and a cut falling due, they took 28.6, 29.0 and 26.7 s, at ratios of 1.59, 1.63 and 1.40.
Without them one run took 27.4 s, at 1.65. Its other two were cut off by a limit on the whole run that all six came within 5 s of, so they say little.

    heal -nodes 200 -agents 1000 -cores 0.125 -minutes 2 -fill 2600 -orphans 0.07 -rate 0 -retain 1.5

Both builds used nearly twice the CPU of the first table's. They had a packed log and still sent plain blocks, so a server unpacked each claim and its puller packed it again.
In a profile of 16 nodes, their start included, packing was 53% and serving 12%. Comparing was 3%.

**Sending packed frames did not win that back.** Its first build took 37.6, 24.2 and 36.8 s, run in turn with 10795ae, from before packing and receipts, which took 22.7, 18.3 and 15.6.
A claim took 410 to 460 bytes in place of 750. That was with `-fill 3000 -orphans 0.04` and no policy.

## Not built: one list of wanted ids, and one fetcher

It was to replace rival pulls. But rivals waste almost no blocks: 0.2 s of 36 in the simulation, and the worst of 200 real nodes received 3 to 8% more than the mean.
Each of those 200 got its backlog in one pull. The waste was in comparisons, which that design still needs. Fetching from several peers would even out the serving, but frames would come out of order and pass through the pool.
[Receipts](receipts.md) do use such a list, for the few claims that must come first.

## One value for "busy or healing"

Eleven flags, made in several places, are now `links.Conditions`: a stage for the heal, a stage for the load, and five facts. The protocol fills it in, and the parts read it.

The mesh's constant durations were 101 at 1a5a7f9, 115 before this work, and 120 after it. Receipts added four of those, and `Conditions` removed none, since it joins flags and not timers.

## Wrong guesses

- That the simulation had a tail of 7 s. Nodes seemed to have their backlogs, since receipts had fetched its last claims early. They were serving two others.
- That folding once for each pull would remove most of the folding. It removed little until the pulls were fewer.

One run of the benchmark, on a saved lab of an earlier build and at a load of 275, had not ended after 200 s. We kept no logs of it, and it did not recur.

Topic: Repair and readiness
