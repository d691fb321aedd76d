# Expired claims that came back

At 6347e20 `TestExpiryWithinTheGrace` failed in one run of four, and two long seeds of ten failed. No kept claim was lost and no count was wrong. But feeds announced
expired claims again, and in the long runs some ended pending in nearly every pool. The two had different causes.

## A second copy that arrived six seconds late

We ran the checker over the failed run's history, and printed each repeated claim with its family and the times at which each feed saw it. All seven had been published on the
small side of a split, in its first 0.6 s, and came back 7 s later. That is the sum of five retransmissions, each after twice the wait of the last.

Reading the code almost talked us out of it: a copy link with an open question is reset after 5 s, and a reset throws the unsent bytes away. So we logged each block over 3 s old that a keeper took, and ran the
test four times. One run failed. Its six repeats were among seven blocks that one keeper had accepted at an age of 5.9 to 6.4 s, all from Confirms that asked nothing. The other keeper had answered
every question, so nothing timed that link. And a keeper took second copies at any age, which was the one exception to "nothing old from an earlier cut".

| Way | Why, or why not |
| --- | --- |
| Time every copy link | It narrows the window, but a paused keeper reads its socket as late as it likes. |
| Take only young second copies | A pending claim of any age must be handed over, and so must the old parent of a young claim. |
| A Confirm names the cut at which its blocks were held (13c7215) | Chosen. It removes the exception, for about 20 bytes a Confirm under a policy. |

The cut is that of the publish, and not of the sending, since blocks can wait for a link. A node that is behind now gets no second copy of an old claim until it has followed.

## A disk that lost its list of dropped records

Both long seeds had a node that was given its old disk and then said "a collection was cut short". We had read that as a fault in a clean copy. The next line gave it away: the rebuild found 179,560 claims
of about 255,000, and in the other seed 31,619 of 340,000, where the node then collected at a horizon that it had passed already. Several nodes started again within the same seconds, so we infer a power cut before the copy
was flushed. That leaves empty files. One was `log/dropped`, and without it a rebuild finds every dropped record whose room has not been taken back. Those whose parents had gone went to the pool as copies.

Such a node is at no cut, so its peers take nothing old from it, and its next drop should have cleared all of this away. Three rules let it out:

- A drop spared the parents of every block in the pool, even of the copies that it was about to discard. The lab took those parents back.
- A handover sent the whole pool, and keepers took it at any age.
- `drain` had all of it adopted, so each drain made two more permanent copies.

Now an old mere copy awaits nothing, a handover leaves it out, and a drain adopts only what would have lasted on the drained node (13c7215).
`TestExpiryThroughDamagedLogs` empties those files by hand: 44 and 42 repeats on two seeds before, and none after.

Wrong guesses: that the kill of all nodes mattered (the claims were merely those of a log file that had not been rewritten), that replay gave records the wrong places, and that the pool is loaded too early.
We had also ruled the rebuild out, because the claims were announced a second before that node was serving. But a node's log goes by its own clock, which the test slews by up to 2 s.

## The parents of a claim that stays pending

They went and came back at every cut, on all nodes but the claim's own. It also failed a test, when a second round at one horizon fell into the audit.
Each node now tells which claims its marking has spared for its pool. The lists merge as a union, for each cut, in the same heartbeats as the marks. So whoever sees that all have marked has all of the list (b01bf3b).
In the simulation 11 nodes accepted such a parent 23 times before, and 11 times now.

The list of the cut in force is still told afterwards, for nodes that were down. A list holds 1,024 prefixes of about 10 bytes each, and is empty in a lab without such claims. Past that, or while the claim's node is away for
longer than the grace, the parents go and are fetched again as before.

We thought of keeping one list across cuts, with an age on each entry. That would ride out one absence, for a rule more. We also thought of letting the parents go everywhere, and keeping their blocks aside for the
pending claim. But what decides their findings' counts would have to be kept aside too, and handed over in a drain.

## A leader that is cut off

It knew its one-copy claims as "from this position on", sampled every 3 s, and spared up to 6 s more. It now lists them as each publish gives up, and the list goes the same way as the awaited parents (b01bf3b).
That removed the sampling, a scan of rows, and the collector's need for the node's name. It costs 14 bytes of memory for each claim that has one copy. The earliest such clock would have cost nothing, but one backdated claim would then have spared all.

## A copy that was said to stand

One crowded run of `TestExpiryThroughPowerCuts` found a wrong answer that has nothing to do with expiry. A publish said `stands: true` of a copy of another origin's run. Its author had retracted it 10 ms later.
A reader asks whether a claim is withdrawn at its own moment, but may take a later reader's reckoning to learn whether it is a copy. By then it was retracted, and so no copy, and the reader took "neither" for "stands".
It now takes the whole fate from that reckoning. Counts were not affected.

## The checker

| Before | Now |
| --- | --- |
| A return was excused if the claim, or one that can need it, was within 7 s of any one-copy answer of its node | Only if that claim itself had one copy, or no answer |
| A claim that a pending one needs could return any number of times | Eight times, as any other, and once more for each fault |

One rule of the checker proved wrong, in 1 of 20 crowded runs of `TestExpiryThroughCrashes`. A finding had expired whole, and began again with count 1. A node was then given a disk from before that cut. It pulled first,
so the new witness saved the old one, and the count rose to 2 "with nothing sent between". That is the true count, and it is how a node that was away is meant to behave. To keep it at 1 the node would have to throw away a witness because its disk is a copy.
So the history now says when an old disk is put back, and that counts as a sending. A wipe does not.

It still excuses a claim that some node can have got only once it was of age, since a marking judges no later arrival.

## The seeds

Each long seed had 16 nodes on a virtual machine of 8 cores. A crowded round is the seven short expiry tests, two such rounds at once on 8 cores.

| Commit | Long seeds that passed | Short tests that passed | What failed |
| --- | --- | --- | --- |
| 6e649af | 6 of 7, with both that had failed before | | A refill and a cut took over a minute, as two nodes marked and led before the rest began (mended in 3ae930a). |
| 3a968f4 | 2 of 2 | 138 of 140 | The old disk and the copy that stood, both above. |
| 5a65f2e | 6 of 10 | 209 of 210 | Four times no cut came for 60 s. Once a list of claims got 503 for taking over 5 s, in a round that took five times as long as usual; we did not find out why. |

In none did an expired claim come back unneeded. The four stalls came with the pacing of markings: 400,000 claims took 20 to 44 s, where one node at full speed took 3 s. A restart begins that again, or a wait of twice as long.
A marking is now slow only for a grace, which is as long as the policy lets a cut wait for anybody. With the default of an hour that changes nothing; with a grace of seconds a large store marks at full speed again.
Resting by processor time, and not by the time that has passed, would also have helped a crowded machine. We did not try it. No long seed has been run since that change.

Topic: Expiry
