# Cheaper collections

> Superseded in part by [Expiry by cuts](expiry-by-cuts.md).

[expiring-claims.md](expiring-claims.md) says which claims go, and [taking-room-back.md](taking-room-back.md) how. This is the second round on what that costs.

## The problem

A policy added about a quarter to a claim's CPU on 16 nodes, against an aim of a tenth. Disk and memory crept up, and nobody knew why. One large collection took 2 GiB.

## The roofline

A node collects when a tenth of its claims have come of age, so it passes each held claim ten times for each one that it drops. These are estimates, for claims of 700 bytes.

| For each claim taken in | Work | µs |
| --- | --- | --- |
| Marking | Ten rows of 52 bytes and some notes: read, checksummed and decoded | 0.5 |
| Log | Free its pages, and copy about one survivor | 0.7 |
| Tables | Two or three entries, each rewritten about three times | 0.5 |
| Range tree | Hash the ids that are left in its leaf | 0.2 |

That is about 2 µs, or 2% of a claim on 16 nodes and 7% on 100. The collector took 17 µs in the lab's profile. The last round had called that profile flat, and it was, but at eight times the roofline.

## CPU

For the inner loop we fed the lab's traffic to one store, keeping 20,000 of 220,000. The figure is the process's CPU for a claim, less that of the same store with no policy, on a busy machine.

| Design | µs |
| --- | --- |
| Before (33605d2) | 22.8 |
| With all the changes below (03a00dd) | 10.1; 9 to 11 in later runs |

| Was | Is |
| --- | --- |
| Roaring bitmaps, whose every question is two or three searches: 8% of the collector in `Contains` alone | `seqset`: the same pages, found by number. The library does not export its 64-bit sets' words, so a quick copy beside it would have held the writer for a pass over all survivors. |
| The sweep gathered every step of an old finding, young ones too, in slices of its own | Only old steps, in chunks. A young step sets a bit. |
| It decoded every row and note | Of a young finding's claims only derivations can have old parents. |
| Survivors' rows were laid out in a zeroed buffer, by one scan for every 128 seqs | They are streamed. |
| The deciders of each finding built a whole reckoning, with three maps | Only if it has a retraction. |
| A finding that lost its speaker was read claim by claim | One more pass in bulk finds all speakers. |
| A sieve sampled 32 blocks of every run, however small: 9% | One block in 16, and at least four. |
| The log was read with a new buffer and a system call for each stretch of survivors | One window, which reads through gaps of under 8 KiB. |

Old and new left the same digest after 280,000 claims with runs and retractions, at each `--keep-count` from 0 to 3.

On a quiet machine, 16 nodes kept 20,000 of 100,000 beside a lab with no policy (`bench/expiry -keep-count 0 -times 5`, and `-all`), old and new in turn:

| µs of CPU a claim a node | With the policy | Without | Added |
| --- | --- | --- | --- |
| 33605d2 | 107.3, 109.9, 109.4 | 88.1, 86.2, 88.0 | 22%, 27%, 24% |
| c71bf2b | 100.0, 99.3, 105.7 | 85.8, 85.7, 91.3 | 17%, 16%, 16% |

**The aim of 10% is still missed**, and we are five times above the roofline. No part is now over a quarter: marking, planning, the range tree, the log, the sieves, and the commits.

| Tried, and not kept | Outcome |
| --- | --- |
| Collect when a sixth, a fifth or a quarter is due | We expected the cost to fall in proportion. All of a claim's CPU in the one store went from 17.4-19.6 µs to 14.9-16.5, 15.8 and 13.8, and the peak disk from 1.26 times the need to 1.30, 1.38 and 1.43. |
| Other thresholds for rewriting the log, the tables and the columns | No gain above the noise that did not cost disk. |
| One commit for a collection, not two | 14.4-15.4 µs against 14.6-15.4. |
| Bitmaps for all but the sparsest pages | 14.9-15.8 against the same. |
| A binary heap for the gathered steps (e22760a) | 3% of the collector in popping alone, and it grew by copying. |

What is left to try: survivors that are carried cost a scan of several runs for each random read, which the ancestors of old derivations need. And the old ids are scanned three times.

## What crept

**The disk grew because the policy kept more.** We sorted the claims that were long past the horizon, while one store took in 55 times what it kept. They rose from 2,400 to 17,500, and
94% were observations, in about 1,200 findings. The hottest findings never go quiet, and each new witness must stay or the count would change. No rule can drop them all. At the default `--keep-count` they are pinned anyway.

To check that nothing else creeps, `-topics` now changes the traffic's subjects from time to time, which is an easier workload. With ten topics, 16 nodes took in 20 times what they kept (a92b6a3, busy).
From the second span on, the peak disk was 31.5 to 34.3 MB in all spans but one of 36.4, and memory 37 to 42 MiB, with no trend. The last peak was 1.26 times a wiped node's disk.

**Memory crept because of a leak.** A cached reckoning pointed to the census, which lies inside the moment that the writer published. So each busy finding that was ever read kept
its own moment alive: the recent ids, the last page, and the set of all survivors, which is 25 MB in a store of 200 million. It leaked with no policy too. The reckoning now copies the census,
and a drop empties the cache of ended findings. Before that, memory rose from 32 to 47 MiB over 14 times the kept, with changing topics.

**The peak against the need** depends on the yardstick. A wiped node that fills at the end holds what is kept at that moment, which swings by a third with the episodes.
By that the three quiet runs peaked at 1.33, 1.34 and 1.35, as before. Scaled up to the most that the policy kept from the last span on, they peaked at 1.21, 1.22 and 1.23. We changed no threshold.

## A large collection's memory

| Held in memory | Now |
| --- | --- |
| The open findings' steps: 352 MB at 80 million | Old steps only: 102 MB in a store of 63 million with a third of them old |
| Every repair of the plan | Made in batches of 65,536, as they are found |
| Each dropped span in 16 bytes, copied whole for every file rewritten | 8 bytes, by segment |
| Four tables filled in turn to a whole commit's size, each keeping room for as much again: 300 MB | A collection commits at a quarter of that. The process peaked at 957 MiB before, and at 592 in the next collection, which dropped more from a smaller store. |

A store of 80 million small claims, which took 496 MiB to fill, then dropped 17 million in one collection (2cfaef2, busy): 123 s, 593 MiB, and no flushed batch over 15 ms.
The old code took 846 MiB to drop 4 million from such a store. We did not run 200 million.

## One node, eleven times over

    go run ./bench/store -dir D -cores 2 -trusted -large -keep 8 -keep-count 0 -millions 8,16,24,32,40,48,56,64,72,80,88 -samples 200 -copy D2

One run on a busy machine (a92b6a3). Time set the size, not the disk. These claims cite others of any age and have a million hot subjects, so many old ones stay.

| Millions taken in | 16 | 24 | 32 | 40 | 48 | 56 | 64 | 72 | 80 | 88 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Millions held at that moment | 11.8 | 12.5 | 12.8 | 12.5 | 12.8 | 13.3 | 13.9 | 14.4 | 13.5 | 13.8 |
| Peak disk, GB | 10.6 | 12.2 | 12.9 | 13.5 | 13.8 | 14.1 | 14.4 | 14.6 | 15.0 | 15.3 |
| Peak memory, MiB | 246 | 289 | 308 | 328 | 362 | 354 | 354 | 353 | 375 | 386 |
| Collecting, µs a claim | 7 | 13 | 16 | 18 | 15 | 15 | 16 | 16 | 19 | 17 |

At the end the disk was 1.13 times a new store of the same claims, and its last peak 1.19 times. **It had not levelled off**: it still rose by 2% for each 8 million.
Most of that follows the claims held. But the index also went from 200 to 265 bytes a claim, against 186 in the new store, and the postings had 504 MiB. One cause, by reading: a posting of
signers lists about 130 claims, and stays whole while any of them does. Weeding those as the catalogue is weeded is the next thing to do.

Collecting cost 15 to 19 µs here, where 40% of what is held is old. That is half of what a claim costs on 100 nodes.

## A lab with no policy

We built the same commit without all that expiry adds to the path of a claim: the parents in the notes, the reserve, the generations, the floor's test, the test for a dropped seq, and the count of publishes in flight.
On the quiet machine, side by side (c71bf2b):

| µs of CPU a claim | As it is | Without those |
| --- | --- | --- |
| 16 nodes | 85.8, 85.7, 91.3 | 86.2, 86.6, 92.4 |
| One store, a million claims | 15.8, 16.7, 16.0 | 16.0, 16.4, 16.1 |

The difference is below the noise. The reserve still takes 0.8% of the disk.

## A runaway's neighbours

Four nodes took 1,333 claims a second for 15 s, while one more agent published batches of 100 claims of 8 KiB in four loops, heeding no 429 (`bench/expiry -all -nodes 4 -times 1 -runaway 4`, and `-spent`; 8461c1a).
The machine's host was busy, as the first row shows. Every other agent's publish got 201 in every run.

| The runaway | It published, MB a second | Others' 201 at p99, ms | Worst node's p99, ms |
| --- | --- | --- | --- |
| None | | 11, 25, 54 | 44, 50, 65 |
| Within its burst of 2 GiB | 50, 68, 60 | 93, 106, 74 | 139, 145, 122 |
| Its burst spent; refused 580 to 860 times a second | 0.23, 0.27, 0.27 | 44, 24, 43 | 62, 52, 65 |

Once it is slowed its neighbours' delays are within the noise, though refusing it raised the four nodes' mean CPU by a fifth. For the 35 s or so that its burst lasts they wait about 80 ms more at p99, and every node stores the 2 GiB.

Topic: Expiry
