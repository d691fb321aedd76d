# Expiry by cuts

## The problem

At 6bb436f each node chose its own horizon and collected when it liked, so peers searched each other's stores for what lasts. 800 nodes needed 109 s to
agree after a split, with up to 37 horizons at once. Fifteen faults were reproduced, among them a clock that was fast for 12 s and deleted all young claims.
Each earlier fix had added a rule ([taking-old-claims-back.md](taking-old-claims-back.md)).

We started from a seeded model of six nodes, which is not the product. In it cuts failed none of 30 labs, and the old design all 30, with or without small fixes.
Its other rivals were a grace with no barrier (garbage stayed in 30 of 30), waiting for every node for ever (unbounded in 25) and hiding old claims before sweeping
them (sound once repaired, but no simpler). We built only cuts (ae8197c). [protocol.md](../../docs/internals/protocol.md#cuts) has the rules as they stand.

## Where we left the model

| The model | The product | Why |
| --- | --- | --- |
| A marking is stored | It is not. Who has marked travels with the watermarks, so the latest word wins | A node that is down or has restarted then holds the cut back, and a short outage still heals at once. A store of 200 million would have needed a new format for its prepared drop. |
| All three cuts are stored | Only the node's own, with its drop | The first Hello brings the others. |
| A laggard takes watermarks from later peers | None pass between cuts | A refilled node could otherwise answer before it had the horizon. One comparison serves both directions. |
| Nobody pulls from a laggard | Its young claims are pulled (a4ef596) | See the heal, below. |
| Each arrival is judged | Arrivals stay, and the marking is made again if it has missed a sixteenth | A prepared drop can only shrink. The threshold grows with what was judged, so a trickle cannot starve it. |
| Garbage waits for the next horizon | A cut also has a round | A quiet lab's horizon never moves, so restored claims would have stayed. |
| Own claims with one copy are always spared | Only by a node that leads, and only those that this process knows of | See below. |
| Second copies are left out | They are taken at any age | Whatever is admitted is merely kept until the next cut, so the exception and its answer `Expired` could go. |
| The lab's time is a median | With two hosts it is the earlier, and a leap is doubted for a grace | A lone node has no barrier, so after its first cut one wrong second would have emptied it. |
| Voids do not disturb a marking | Findings with several steps are judged again (f4a8c87) | A void of an origin's first and last claim makes a middle one decide the count. |

## What failed first

**Sparing one-copy claims.** After a crash a node cannot tell which of its claims have two copies, so at first it spared all since a saved position. In the fault tests
254 and 1,059 expired claims went round again, and a lab whose disks were all full never made room. A follower has pulled first, so it has nothing to gain by sparing.

**Two hosts that disagree.** We first kept a cut if either clock allowed it. A wiped node with a slow clock then ignored that cut, and its peer was never ready. Now both go
back to none, which loses nothing, and expiry waits for the clock.

**A cut that nobody is at.** A node tells its cut as soon as the claims have gone, since making that durable takes seconds in a large store. If it then lost power, the others
waited a whole grace for a peer to follow, and each void began the wait again: the history checker saw no drop for 60 s. We guessed at the barrier and at a heal that never
ended; a dump of the machine's state showed the cause in two runs of three. The cut in force now lapses 10 s after any node was last heard to be at it, and a void no longer
restarts the marking or the wait (f4a8c87). Three runs then had no gap over 12 s.

**A root that cannot mark.** It passed on no watermarks, so in the simulation other nodes refused reads. Its children now leave it after 2 s (ba510c7).

## The heal

`TestAPolicyHardlySlowsAHeal` in the simulation gives each half 8 s of work for the other's claims, and 2 s for a marking. Seconds to equal sets, one seed:

| | No policy | It bites in the heal | Both halves have cut |
| --- | --- | --- | --- |
| 16 nodes, with no pull from a laggard | 12.2 | 12.1 | 15.1 |
| 16 nodes, pulling its young claims | 12.2 | 12.1 | 10.8 |
| 160 nodes, likewise | 15.2 | 14.0 | 12.6 |

With no such pull the halves heal one after the other. A policy that bites costs nothing there because the cut waits for the heal; it came 7 to 8 s after the sets were equal.

On real processes (0c6cdf6), 160 nodes shared four EPYC cores and each gained about 15,000 claims. Each row is one virtual machine, which ran the three cases in another order:

    unshare -rn bin/heal -nodes 160 -agents 320 -minutes 0.35 -fill 3000 -cores 0.025 -rate 40 -live 20s -findings 0 -retain 1.3    # or 0, or 0.7

| Seconds to equal digests, and nodes that refused reads | No policy | It bites in the heal | Both halves have cut |
| --- | --- | --- | --- |
| First | 24.3, 0 | 25.5, 0 | 24.7, 0 |
| Second | 14.5, 0 | 14.5, 0 | 13.4, 0 |
| Third | 31.3, 25 | 26.3, 0 | 32.9, 47 |

Where it bit, all were at the new horizon 6 to 8 s later. On the slowest machine nodes refused reads with and without a policy; we did not find out why, or whether cuts added to it.
On two cores of a crowded machine, one heal with no policy took 89 s and 131 nodes refused reads.

We ran it again on 651ad4f, on three other machines. The benchmark by then also read each node's metrics every two seconds.

| Seconds to equal digests, and nodes that refused reads | No policy | It bites in the heal | Both halves have cut |
| --- | --- | --- | --- |
| First | 30.5, 160 | 29.9, 14 | 33.7, 0 |
| Second | 26.9, 137 | 40.3, 41 | 32.3, 0 |
| Third | 28.8, 82 | 25.8, 35 | 22.9, 7 |

So a policy took 0.80 to 1.50 of the time, and **nodes refused reads, most of all with no policy**. On d7ea5b9 the first machine gave 23.8, 27.9 and 28.5 s with no refusal. We did not find what changed that.

With receipts taken out again, we ran pairs in alternating order on four cores of a shared, busy machine. **No node refused a read in any of the 18 heals.** The cut came 6 to 9 s after the digests were equal.

| Seconds to equal digests | No policy | It bites in the heal | Ratios |
| --- | --- | --- | --- |
| 9378e65 | 19.9, 25.0, 26.0 | 19.3, 30.0, 25.8 | 0.97, 1.20, 0.99 |
| 632f2e5 | 18.8, 20.4, 17.8 | 21.6, 24.4, 23.7 | 1.15, 1.20, 1.33 |
| **632f2e5, watched alike** | 22.1, 18.1, 13.7 | 21.8, 18.9, 15.3 | 0.99, 1.04, 1.12 |

A node does no work for a policy in a heal, so we looked at the benchmark. Under a policy it scraped all 160 nodes and asked for digests from when each had half of its backlog, and otherwise only once each had all.
It now waits for all of it, unless a node has made a cut. The last row had that wait, though not yet its exception. Heals of one kind differ by more than the two kinds do, so three pairs are thin evidence.

## Size

The rules of expiry, with marking, the protocol's part and the API, went from 2,597 lines to 2,132. The store's drop grew from 1,684 to 2,217, to become brief.
Marking then stopped remembering pinned findings from one cut to the next, because a retraction can change the count of another finding.

That count's list of files was not kept, so we counted again. **Expiry is not smaller: 4,381 lines, against 4,219 at 6bb436f.** Tests are left out.

| | At 6bb436f | Now |
| --- | --- | --- |
| Both have `api/expiry.go`, `identity/retention.go` and the command's `retain.go` | 2,576: `store/expiry`, `store/{lasting,expire,forecast,horizon,survey,collect}.go`, `repair/{old,lasting}.go`, `mesh/horizons`, `wire/expiry.go`, `node/collect.go` | 2,270: `retention`, `mesh/cuts`, `wire/cuts.go` |
| Both have `store/{drop,reserve}.go`, `ledger/drop.go`, `tally/{drop,tracer}.go`, `blocklog/{reclaim,dropped}.go` and `index/{carry,sieve}.go` | 1,643: `store/{reclaim,generations,ranges}.go` | 2,111: `store/compact`, `ranges/fork.go`, `pause/pace.go` |

Neither column has the lines in mixed files, nor the 145 with which a watch follows a drop. We took out the goroutine that waited for the middle of a commit and the collector's copy of the store's note (3f16e0a), and marking's
copy of a row and the sieve's second pass over an entry (6b484b1). Fixes added more: policies from stale nodes, the parents of pending claims, and pacing. What is left to remove is either a feature, or a measured gain
such as the gathered steps ([cheaper-collections.md](cheaper-collections.md)) and the survivors' tree ([brief-drops.md](brief-drops.md)), so we stopped.

## A review of remembered counts

A collector remembers counts, links' witnesses and joined counts again (`retention/answers.go`). A model that had not written it built a node that asks every remembered answer afresh at each snapshot.

| Run | Faults | Result |
| --- | --- | --- |
| 120 seeded histories of 30 cuts, beside a twin with a new collector each time | Voids, revocations, retractions under conclusions, late copies, links, returning claims, a changed count, far horizons, abandoned markings | No stale count or joined count. Stale witnesses of links: see below |
| The same histories under the earlier marking | The same | The same claims stay, but for the history below |
| 8 labs of three real nodes, one of which restarts every few seconds | Voids, a new key, a revocation, a changed count, pauses; `--total` in four, restores in two | No stale answer. All nodes held the same claims, and again once all had restarted |

`Survey.Evaluate` gives a thinned finding's home too, and a link's witnesses were taken from both evaluations. An abandoned marking thins a link and drops nothing, so the remembered list was then shorter than a new one.
The fault was older than the memory: in one history the earlier marking kept 110 claims on a store that had thinned, and 109 on a refilled one. Witnesses now come from the finding's own evaluation alone.
Not tried: a drop that fails on its disk. The next marking then finds another number of dropped claims, or the same claims as before.

The same model then tried the rule that keeps a sighting which a young resolve leaves open. It did not reach joined findings, for old resolves either: a resolve of `y` listed the first and last
sightings of `x`, a cut took the one between, and the joined open count fell from 1 to 0. A group with a resolve now keeps the `Reopeners` of its joint evaluation.
No rule can help if the resolve comes after the drop, from a node that never had the sighting.
`TestDroppedTextLeavesTheFramesAndTheDictionaries` now runs the retirement before its assertions, which are unchanged. The manual promises only that retirement, so the test is as strict about what it promises.

Topic: Expiry
