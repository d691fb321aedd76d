# Seal, then mark

Closes [166](../bugs/166-a-late-old-claim-goes-and-returns.md) and [790](../bugs/790-retraction-between-markings.md).

## The problem

What a marking has doomed only shrinks. So a node that marked before an old claim, a retraction or a void came kept more than one that marked after it.
The second dropped the difference, and took it back from the first.

## The choice

- **Seal.** A node refuses publishes from before the next cut, and only then marks. In a policy's grace it does neither.
- **A young retraction keeps its finding whole**, so early and late markings agree on it.
- **Mark again** if anything else means that a marking made now may drop more: an old claim, a void, or a conclusion that has fallen. That is done three times at most for one cut, and only while it adds under a grace.
  The earlier fix had no such bound, and a flapping node stopped all expiry.
- **Join no spans** of awaited parents once a cut is in force.

No timer says when the last old claims have come. A node's mark already travels with its watermark, so a leader that sees every mark holds every old claim that was published before a seal. It checks its own
marking then, and each follower does once it has pulled from the leader. No frame has changed.

| Other option | What is against it |
| --- | --- |
| Seal, wait 1 s and mark, as the prototype did | A slower link breaks it, and so does a heal between two markings. |
| A second set of bits, for who has sealed | It saves one marking if an old claim is on its way, but misses the heal too. Nodes of 0.3.0 would not pass it on. |
| Name no cut during the grace, as the prototype did | With a node down the first drop then waits two graces. Naming it at once and sealing later lets the two waits overlap. |
| Mark again for a retraction too, and so keep no more than 0.3.0 does | We built that first. But retractions caused most of [1012](../bugs/1012-feeds-repeated-claims.md), and come far too often for three markings. |
| Bound the new markings by time alone | A flapping node would keep every node marking for an hour. |
| Bound them by number alone | We built that too. `TestExpiryThroughAllFaults` voids agents every few seconds, and with 16 nodes on three crowded cores a marking took over 5 s. It failed, with no cut in 60 s, and failed in CI too, where a cut took 50 s and a marking 8 s. With the second bound it still fails on those three cores, where one marking takes 17 to 33 s. |

## Figures

One run each, on three shared cores. The first column of the first two rows is from the prototype's trials.

| | 0.3.0 | Now |
| --- | --- | --- |
| Backdated claims every 20 ms for 60 s: horizons, and events shown twice | 15, and 13 | 15, and 0 |
| The same, with a node that restarts every 6 s | 11, and 11 | 8, and 0 |
| 300,000 old claims, and a node that restarts every 3 s and publishes more: the first drop, under a grace of 3 s | 3.1 s | 5.9 s |

The feed's [own fix](../bugs/1012-feeds-repeated-claims.md) was in those runs too, so the zeros do not show what this change gains by itself.
`TestNodesThatMarkAtDifferentTimesDropTheSameClaims` does. On 0.3.0 the node that restarts drops 101, 101 and 103 claims where the others drop 100, and now all drop the same.

With the feed's fix taken out, one lab each was recorded side by side under kills, as in 1012. These are too few to rank, but marking again alone showed no gain there.

| | Claims that came back | Repeats |
| --- | --- | --- |
| 0.3.0 | 2 | 6 |
| Seal, and mark again for a retraction too | 5 | 20 |
| Seal, and a young retraction keeps its finding whole | 1 | 3 |

The costs: a first drop comes one marking after the grace, where the two used to overlap. A backdated publish gets 410 one marking sooner, or a grace sooner with a node down.
A cut can take four markings. After those, nodes may differ as they did before, and a claim can read 410 for a moment and return. So it can in a lab that still has nodes of 0.3.0, which keep less for a young retraction.

## What no program can tell

A node is silent for longer than the grace, and an old claim is due.

| History | Right answer |
| --- | --- |
| The node is dead. | Drop the claim, or no disk is ever freed. |
| It is cut off, and has acknowledged a relay of that claim. | Keep the claim, since an acknowledged claim needs its parents. |

The others see the same silence in both. So they drop it, and it comes back in the heal. We tried to refute that by having a cut-off node refuse to cite what may be due.
But it would then refuse held claims older than `--at-least` in every split, and a claim that it took just before it noticed the split would bring the parent back all the same.
`TestAClaimThatACutOffNodeCitesComesBack` holds the answer. [A second model](two-histories.md) could not refute it either.

Topic: Expiry
