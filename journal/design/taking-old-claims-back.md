# Taking old claims back

> Superseded by [Expiry by cuts](expiry-by-cuts.md).

When may a node accept a claim from before its floor? [expiring-claims.md](expiring-claims.md) has the rules of what is kept. This is about the doors
through which an old claim comes in, after we had shut them one fault at a time and still had faults.

## The problem

Three things showed that it was not right (267364f).

- The history checker found expired claims on a feed a second time, with nothing that needed them: 2 to 143 times in a long run, and once in a short one, which failed CI.
- On 800 nodes, three lacked 90 old claims that the other 796 held, for 42 s after a heal, though all had the same horizon.
- The code for it was five special cases in one file, and nobody could say that there was no sixth.

Rerunning seeds had told us little, at six minutes a run. So we listed every way in which `admit` takes an old block, and asked of each who has judged that
block, and when.

## The doors

| Door | Who judged | What was wrong |
| --- | --- | --- |
| A second copy | Nobody: any age was taken | A node that was cut off hands over its pool. A peer may have accepted and collected the same claim meanwhile. This fits the failure in CI: a pending claim, collected at 11.79 s and announced again at 12.04, during its publisher's `drain`. |
| An offer of a witness | The puller, by "do I hold its finding?" | It asked that, and then "do I hold the claim?", at two moments. A collection between them made a lone claim wanted for its own finding's sake. Offers are made thousands at a time, which fits the bursts of 96 and 143. |
| A pull from a peer that vouches | The peer's last collection | The peer vouched as the pull began, and could take an unjudged claim before the fetch. |

We found these by reading, and matched them to the runs by their shape. We did not trace each past event to its door.

The same reading found two ways to miss a claim that the policy keeps. No run had shown either, because the checker seldom reads an old finding in the second after a heal.

| Case | Why |
| --- | --- |
| Both sides of a long split collect, and one gets further. It then covers the other without that side's pinned findings. | The search passed over all that was before the peer's own horizon, as "peers have had these". A test on four nodes failed 5 times in 5. The one failure that we read was a 404 at full `connected`. |
| A collection falls between the two witnesses of one pull. | A pull brings the oldest first. The first witness is dropped as a lone one, and the pull ends as complete. |

And the 90 claims: a node told its peers the digest that its collection had left. Old claims that it took afterwards did not change that, so a
neighbour that collected later, to the same digest, saw no reason to pull. We infer that this was the case; we had only one node's log.

## Options

| Option | Outcome |
| --- | --- |
| One rule: a peer that has not collected as far covers nobody until it has | On paper. It would delete the search. But a node with a slow clock never gets that far, a cold start needs the vouching to be stored, and with a short step the floor outruns the peer for ever. |
| Take every old claim that this node has never had, and let its own collection judge | On paper. What it has never had is known only from a watermark, which errs on the early side and is lost at a restart, so claims go round. After a long split it needs room for the other side's whole store. |
| Hold old blocks aside, and mark them with the store | On paper. Exact, but counting needs accepted claims. The comparison with a peer one step behind would still list a tenth of the store. |
| Remember what was dropped | On paper. A pool can be handed over after any time, so the list has no bound. |
| Let the search look back to the puller's watermark for the peer | On paper. Cheap, but a puller that restarted in the split has none, and a search of everything at each restart offers every pinned claim. |
| **Every door names a reason, judged at one moment** (4a8ab48) | Kept. |

So a second copy is taken only if it is a retraction, or joins a finding that is held. Otherwise the peer says
that it has expired, and the publisher's handover later names it if it lasts. After a time apart a pull compares the range before the peer's horizon, and asks the
peer about each id that it lacks. A collection waits, between marking and dropping, for the pulls that have fetched from before its horizon. A node tells how
many old claims it has taken since it collected.

Asking about given ids also replaced a rule. A pull used to search again from the start whenever the floor had refused one of its blocks; now it asks about those blocks, and searches once.
The retractions' digest became the first stage of that search, and what lasts and what is offered became one list.

## What a stricter checker then found

The checker had excused the return of any claim that was ever cited, or shared a finding. Once it asked for a reason that had reached the node since, 15 of
2,177 returns in a long run on 4a8ab48 had none.

| Shape | Fix |
| --- | --- |
| A withdrawn observation was offered, since it had once added a witness. Its retraction keeps the finding for good, so the offer was always taken. | Only what the collection's own rule calls a decider is offered. |
| A witness was said to last because its finding had gone on past the floor. By the time of the answer, the floor had passed the rest of that finding too. | An offer says until which floor it lasts, and the puller judges by its present one. |

A second reader, with three tests on real stores, and further runs then found these.

| Fault | Fix |
| --- | --- |
| To stop a rare return we had let a handover name only what lasts for good, and left deciders to the pull (aed4ea8). But a level link makes no pull. With `--keep-count` 0 or 3, a `drain` exited 0 with a witness on that disk alone. | It names deciders again, as plain second copies, which the peer takes if it holds their finding. |
| "Has gone on" was judged by the claim that was accepted last, not the newest. | The finding's latest time. |
| A second copy brought the ancestors that it cited, but not the other witnesses of their findings. So a count came back as 1 for 2. | Ancestors come only by a pull's trace, which brings deciders. That made the store's rule shorter too. |
| After a restart, a node whose only neighbour was an hour slow worked out no horizon, lowered its floor, and took 71 expired claims back. | The floor falls only if it would by the latest clock known. Our first fix trusted the node's own, and the next run made that the slow one. |

## Random histories on two real stores

Three hand-picked cases had each failed, so we wrote the property down (`internal/mesh/kept_test.go`). One node has collected further than another. After a drain of the other, or once it
covers the other after a restart, it must have the counts of all that the other's own collection to that horizon keeps. The other's collection is the oracle, and shares only `Deciders` with the search.

| Commit | Drains that failed | Pulls that failed | Cause, and fix |
| --- | --- | --- | --- |
| c71bf2b | 12 of 20 | 9 of 180 | The faults above. Also, the search went by a claim's `at` and the comparison by its id's clock, so a derivation dated before its parent fell between them. |
| 3f7e472 | Several; not counted | Several | "The finding's latest time" came from its sum, which leaves out relays, retractions and borrowed derivations. Now the newest clock of any claim. |
| 7e17d0e | 10 of 90 | 0 of 180 | A witness from before the drained node's own horizon, which stayed there for another claim's sake and which the peers had just dropped. A test by hand lost one at the default `--keep-count`. A drain now looks at older claims whose finding has lately gained one. |
| 8461c1a | 0 of 1,200 | 0 of 2,400 | One more of these runs failed because its port was taken. |

Before 8461c1a we loosened the oracle once, for 4 runs in 2,400. A collection picks deciders among the old claims alone, and a search among all. So the collection may keep a derivation that a younger claim
has replaced, and its ancestors. The peer then lacks those findings whole, and no count differs.

What is left: a node drops a lone witness, and a second comes before a neighbour has collected. The two then say 1 and 2, both at full `connected`, until that neighbour has collected and
been pulled from. A level link makes no pull, and a pull from a covered peer searches only what came lately. By reading, a drain in the moment between that collection and that pull would still miss the witness.

## Searched to death

On 800 nodes (93d8228), 26 nodes that had been cut off for 13 s were still catching up 100 s later, at full CPU. Their peers had collected meanwhile, and they could not until they were ready.
A profile on 400 nodes put 81% of such a node's CPU in serving searches. Every healthy node found it stale and pulled from it, each with a whole search, and its own pull starved.
A search had become dearer that day, and these nodes had 0.44 of a core where the run before had given them a whole one.

Comparisons had long needed a turn, and searches had not. A node that is behind now serves one at a time, and declines the rest. Serving none would leave a lab stuck after a cold start, when nobody is ready and nobody vouches.
[real-machines.md](../measurements/real-machines.md) has the run that checked it (e6d4de8).

We had guessed that a ready node could afford any number. In the same run's heal it could not: nodes that had yet to collect kept whole machines busy on a quiet lab. One took 93 s over a collection
that dropped 8 claims, and 0.7 s over the next, which dropped 52,625. So the limit now holds for every node. Only a ready node's neighbours in the tree are exempt, as its watermark travels through them.

That made declines common, and showed a crash in them. A search can be asked for in mid-fetch, and a decline ended the pull while a job still ingested for it. CI had passed. A heal of 160 real nodes
panicked in 3 runs of 4 (9b13445), and in none of 3 once such a decline dropped the link instead. That lab was too small to show the slow heal, so the limit's effect on it is unmeasured.

## Wrong guesses

- That the five cases were one rule in disguise. They are three answers to one question, and each of the ways to do without one of them fails somewhere above.
- That the handover's own list of what lasts was redundant, now that a pull searches. It is the only check by id, and a `drain` needs that.
- That the 90 claims had to wait for a quiet node's rest between collections. No collection was needed.

Topic: Expiry
