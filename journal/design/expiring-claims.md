# Expiring claims

> Superseded in part by [Expiry by cuts](expiry-by-cuts.md).

Which claims a node lets go, and when. [taking-room-back.md](taking-room-back.md) is how the store then frees their room.

## The problem

The store only grew: 94 GB a day on each machine, so 200 million claims was 42 hours of peak. The day that the disks filled, the lab stopped.

## What we first thought

An earlier version of this page, worked on paper, held that no bound was possible without consensus or a weaker promise.

| Way | Why we rejected it |
| --- | --- |
| Each node deletes by its own clock | Digests never agree, and repair brings the claims back. |
| Delete all below an agreed clock | A later claim cites a deleted one and waits for ever. Counts fall. |
| Keep only what recent claims reach | One rolling summary reaches everything. What is unreachable today can be cited tomorrow from across a split. |
| Take a summary of the old claims from a peer | One dishonest peer then sets a count. |

It proposed dropping the text and keeping a skeleton of each claim, under a signed horizon and with archive nodes: about 250 bytes a claim, so three
times as long on one disk and still no bound. For a bound it proposed epochs, with the authority signing a list of what must last. Neither was built.

The first and third rows turned out to be the answer, taken together. Whoever holds a claim holds its ancestors, so a citation from across a split
brings them back. And repair brings nothing else back if a node takes old claims only from a peer that has collected as far. The rolling summary does
keep everything; the dry run names it.

## The model

`internal/store/expiry` has the rules, with no I/O, and a seeded model of five nodes that drives them (14a2b6c). It has splits, outages longer than
anything is kept, wipes, old disks, a clock 30 years ahead and one a minute behind, backdated claims, runs, retractions, voids, revocations and changes of
policy. Each marking is also compared with a plain one that applies the rules until nothing changes. Each rule can be switched off (0e00122, 40 seeds):

| Without | Labs that fail |
| --- | --- |
| Ancestors are fetched whatever their age | 39 |
| Nothing old is taken from a peer that has not collected | 38 |
| What a peer kept under the same horizon is taken | 28 |
| Claims that come during a collection are heeded | 28 |
| Now is held back to the peers' median | 19 |
| An own claim stays until it has spread | 19 |
| What was pinned is counted again under new records | 19 |
| A node that holds its own claims back vouches for nothing | 16 |
| A new policy works the floor out afresh | 11 |
| The floor rises before marking starts | 9 |
| A node collects only while it is ready | 6 |

The design that it started from lacked five of these: pulling when two like collections left different claims, raising the floor first, a fresh floor
for a new policy, heeding arrivals, and vouching for nothing while holding back.

In 1,000 seeds, of 120,433 kept findings, 715 ended with a lower count than if nothing had expired, and 49 with a higher. No collection changes a count.
But a finding that has gone whole starts again, and a copy of a `run` can come after its original has gone. Keeping every original would keep every import
of a nightly scan, so at first only the four newest stayed. One of those seeds failed, because the model, unlike a node, took its old horizon for a least one after a restart.

## What the model missed

It has no pool, no publishes in flight, no watermarks and no drain. The history checker and a review found these on real nodes.

| Fault | Fix |
| --- | --- |
| Copies whose parents had expired waited in the pool for ever. A restart accepted again a block that had left the pool and expired since. | A collection discards other nodes' old orphans, and compacts the pool first (78eda29). |
| A node's own expired claim came back from a peer, without its parent, and was pending for ever. | The pool's record says whether a block was published here. Keeping that in memory (f97f64b) lost it at a restart. |
| A backdated claim was collected while its publish waited for a second copy: 404. | The collector waits for earlier publishes (78eda29). |
| `drain` exited 0 without a retraction that only that node held, since its peers pull nothing so old. | A handover names such claims (e1ad492). |
| For the same reason a count was wrong at full `connected`. | A pull that leaves old claims out first takes those that last; see below. |
| An old block that left the pool after a collection was offered to peers as kept, and went round. | The node stops vouching until it has collected again (f97f64b). |
| A finding that came back as an ancestor had count 0. | A trace brings its deciders (656b253). |
| A finding without a verdict showed its body again once the withheld claim had expired. | The record names the finding (e1ad492). |
| A node that the release had filled would not start after the upgrade. | It starts without announcing its version, and makes its reserve before it rebuilds (a0dbf91). |

### A node that was away past the horizon

It holds claims that the lab has never seen and that the policy keeps, among many that have expired.

| Option | Outcome |
| --- | --- |
| Pull all that it has, and collect again | On paper only. Every expired claim comes back, on a disk that was sized without them. |
| Do not count it as covered until it has collected as far | On paper only. A node with a slow clock never gets that far, a retired one never collects, and a neighbour that is one collection behind would stall the tree's watermarks for minutes. |
| List its retractions from its own horizon on (f97f64b) | Missed one that a third node had just taken. |
| Compare all retractions by a digest (bbea7c3) | Kept. Pinned findings were still missed. |
| Also list what it sees to be kept (26b73a5) | Kept. But it has not yet pulled the lab's second witness, so the usual escalation was still missed. |
| Also offer its own witnesses with their findings' ids, and let the puller choose (1913f6e) | Kept. |

One case is left. A lone old observation is offered only by the node that signed it. If that node's watermark comes through another that was away with it,
the claim can count a little later than `connected` says.

Pausing collection after any old second copy was a mistake. Nodes a step apart paused each other in turn, and a loaded lab never had one horizon. Only a
handover or a restore pauses now.

Putting a collection off until a heal had ended (a0dbf91) was another. Pulls between unequal horizons are dear, so on a machine short of CPU the heal
never ended, and the horizons never became equal. It is gone.

### Listing the same claims for ever

After a power cut and a pause, three of 16 nodes stayed at "1 of 16" for a minute, and had sent 117 to 437 MB each. We guessed that their own pulls
were cut short: by giving way, by getting no turn, or by a listed claim expiring. A log of why each pull ended showed that theirs do finish, only too
slowly for a watermark. They were busy serving. Every pull from a node that has not collected listed all that lasts there from the start, and did so
again at each rise of the puller's floor. Such pulls took 5 to 12 s, and a node that is pulling a backlog is not pulled from by its neighbours.

To provoke it we paused 6 of 16 nodes for 22 s, at 1,333 claims a second with a step of 1 s, on four cores of a busy machine, and looked every 3 s.

| Design | Seconds until all covered all, in each run |
| --- | --- |
| List afresh each time (fb118f2) | 12, and over 30 in four runs |
| Remember what has been taken from each peer | 15, 18, over 30 |
| Also list again within a pull only after a block has been refused as expired | 15, 18 |

In the second design's bad run one pull chased the floor for 35 s, which led to the third. These are few runs, and recovery is still slow on so few cores.
The first list from each peer costs what it did. A peer still looks again at its own claims, but no longer offers another node's witness that was declined once.

On slower machines the second design still stalled with one seed of the fault test. With two others, lone observations were announced again 143 and 96
times, where runs on fb118f2 had given 14 and 24. [taking-old-claims-back.md](taking-old-claims-back.md) has what we found later.

## What marking costs

The figures are CPU in collections for each claim taken in, from `bench/store -keep`, on a busy machine where taking a claim in cost 7 to 11 µs. Its claims cite
others of any age, so between a third and two thirds of the old ones stay.

| Design | Kept, and collections in that time | µs |
| --- | --- | --- |
| Random reads from each old claim, at every step (aaf22f7) | 500,000; 30 | 165 |
| The same | 200,000; 5 | 8 at first, then 66 |
| One backward pass, in bulk (f443169, before pins were remembered) | 300,000; 5 | 11, then 20 |
| With remembered pins, and only when a tenth is due (0e00122) | 300,000; about 5 | 12, then 18 |
| With heads read in one scan (d5ff980) | the same | 12, then 16 |

We had guessed that a step costs in proportion to what it drops. It cost in proportion to all the survivors, each a few lookups in a table. On 800 nodes
that was a second of CPU to drop 2,000 claims, on all nodes at once. Now a collection waits until a tenth of the store is due, so the cost for a claim
has a bound however many findings are pinned. Nodes follow a peer's horizon, or they would stay out of phase for good, and each starts at a random moment.

| Weighed on paper | Why not |
| --- | --- |
| Judge only the newly old, and the survivors now and then | What a node holds would depend on its history, so nodes would pull each other's garbage. |
| Count references | Deciders make cycles between findings. |
| Note until when each survivor is needed | It needs the edges reversed, and a line of ancestors is extended at every step. |

The aim was a tenth of a claim's CPU, which is 2 µs in a large lab, and it is missed. The profile is now flat: marking a quarter, repairing thinned
findings a quarter, carrying, sieving and rewriting the log a third. A fifth in place of a tenth would halve the first, and break the bound on the disk.

## Room

With the claims held level, the index still grew from 221 to 349 bytes a claim over eleven times the kept (4720785). A block of the catalogue that had been weeded
kept its older versions for as long as one of its findings lived: 445 of 1,305 MB. A sieve now drops those, and weighs its sample by size (656b253).

Carrying a generation's survivors once 34%, 60% or 80% of it was gone cost 17.4, 15.4 and 14.3 µs, for a disk of 1.23, 1.22 and 1.37 times the need. We took a half.

## Wrong guesses

- That the usual traffic would level off. In it a claim has more than one parent on average, so some line of ancestors never ends. The lab's benchmark cuts it into episodes.
- That a rebuild after a crash in mid-collection was rare enough. All nodes collect together, and 7 of 400 met it in one power cut.
- That a reserve of 2 MiB would do. The list of dropped records grows with the store.

Topic: Expiry
