# What a backlog costs

## The problem

After an hour's split each node lacks 2.4 million claims and serves as many. On half a core, 60 s leave 12.5 µs for each,
with the live load. A refill is to reach 140,000 claims a second on one core and 600,000 on eight.

The old script's load cited claims across the split, and it could not limit a node's cores. `bench/heal` gives each half its own
traffic, pins two nodes to a core, and can save the split lab, so that a try takes half a minute. It flatters in two ways: its claims come in
batches of 20 from one signer, and a node may use what its neighbour leaves of the core. So it also prints the worst node's CPU.

## The roofline for repair's own part

An estimate for a block of 700 bytes, in µs: reading and checking the log 0.2, encrypting 0.15, the socket 0.4 for both ends, decrypting 0.15,
and scanning and hashing ids 0.3. That is 1.2. Verifying, counting and indexing are the store's.

## What was done

Four nodes on half a core, 600,000 claims each way, one run each. The machine was shared, at a load of 11 to 50 on 32 cores, and the
store changed between rows, so only the first two can be compared.

| Commit | Agreed, s | A node's CPU, s | In the profile, µs a claim |
| --- | --- | --- | --- |
| 5a1078f: blocks read as runs of the log, frames of 1 MiB, eight checked ahead | 23.6 | 11.1 | 17.9 in all. Comparing 1.3, reading the log 0.6, writing 1.2, receiving 0.6, and 0.5 to allocate batches. |
| 0b96785: whole lists, frames of 256 KiB, none checked ahead on one core | 18.5 | 9.0 | |
| 04cdbd1, at a load of 35, on two of Go's processors | 21.4 | 10.0 | 17.0 in all. Comparing 1.3, reading 0.5, writing 1.0, receiving 0.6; checks 6.4, of which signatures 2.8; the writer 2.1; HTTP 2.2. |

**Whole lists.** After an even split the two sets interleave, and have equal counts in every span. The counts therefore said "split", down
to leaves of some 90 ids, and each cost a seek on both sides and a print for every id. Now each missing id earns credit to list three, so a
pull that finds mostly new ids lists long spans with one scan, and the waste is bounded by what was found.

**Small frames.** A frame is copied about five times between one node's log and the other's store. At 256 KiB those copies can stay in the cache. The sender had also
borrowed 4 MiB for each frame, and clearing that afresh cost 0.4 µs a claim. On eight cores small frames made the writer's turns too short to overlap
the log's write, so frames that are waiting are joined into batches of 1 MiB (9e79895). A refill of a million claims on eight cores went from 268,000 and 271,000
a second to 316,000 and 328,000, with other changes to the store between.

**No fold for a round of lists** (708fa92). On 800 real nodes the range tree was 14% of a heal, two thirds of it in folding. We infer that claims which leave the
pool are the cause: they land in leaves ahead of the pull, which are then hashed before every round. We did not measure this change alone.

## Where it ended

| Run | 9f18561 | Now |
| --- | --- | --- |
| A 5-minute split on half a core, one run each, at a load of about 80 (4aa8d31) | 18.3 s | 9.2 s |
| A refill of 409,000 on one core, thousands a second, in the same conditions | 41, 45 | 100, 103 |
| On eight cores | 100, 53 | 237, 202 |
| An hour's split, one run, at a load of 30 to 60 (9e79895) | not run | 92 s |
| A 7-minute split on a quiet Zen 3, which has no IFMA (708fa92) | not run | 12.1, 13.0, 12.4 s |
| A refill of 509,000 there, on one core; on eight | not run | 75, 75, 66; 248, 236, 230 |

So in these runs a heal takes half the time that it did, and all three aims are missed. In the hour's split a claim cost 18 µs against the 12.5 allowed. Repair's part
is about 3.5, against its roofline of 1.2, so closing that gap alone would not meet the aim.

## Where the time is on eight cores

Timed inside a refill of a million claims that took 3.0 s: the store's `Ingest` 2.4 s, waiting for checks 0.25, waiting for frames 0.22, and between calls 0.08.
So the serial writer sets the pace. Fetching 64,000 ahead in place of 32,000 changed nothing.

## Not built

| Idea | Why |
| --- | --- |
| Send the log from the position at which the split began, with no comparing | It would save about 1 µs of 17. A restart loses the position, so comparing must stay as well. |
| Send the log's bytes as they lie | Records have a checksum that depends on their position, and TLS needs a copy anyway. Repacking costs 0.3 µs or less. |

## Wrong guesses

- That serving was the cost to remove. Once it read runs of the log it was under a tenth of the whole.
- That a p99 of seconds for publishes in a heal meant that they queued behind the backlog. The median is about 230 ms on a saturated half core. We think that the tail is the
  load's chains, in which each publish waits for its parent's id, but did not confirm it.

## A second look

Timers inside a refill of a million claims on eight cores of a quiet Zen 3, which has no IFMA. Each row adds to the one before; three runs, in turn, on dd16df4.

| | Seconds | In the writer's turn: waiting for the log | Indexing | Waiting for checks |
| --- | --- | --- | --- | --- |
| As it was | 4.66, 5.28, 4.38 | 1.1-1.3 | 1.4-1.7 | 0.7-0.8 |
| Frames' lists of blocks used again, which were a quarter of all that was allocated | 4.48, 4.78, 4.64 | 1.0-1.2 | 1.4-1.6 | 0.7-0.8 |
| **Five cores for checks, in place of seven** | 4.04, 4.24, 4.41 | 0.9-1.1 | 1.2-1.4 | 0.6-0.8 |
| Batches of 2 MiB | 4.36, 4.43, 4.65 | 1.0-1.2 | 1.3-1.4 | 0.8-1.0 |
| Segments of at least 64 MiB | 4.20, 4.17, 3.98 | 0.7 | 1.2-1.5 | 1.0 |
| Stretches of the log twice as long | 4.65, 4.05, 4.15 | 0.6-0.7 | 1.3-1.5 | 1.1-1.3 |

We kept the first two, for about a tenth. A trace had shown the log's goroutine waiting for a processor behind checks. Larger segments spare flushes in the turn, but room is taken back a
segment at a time, and 4% is not worth that. One core did not gain: 14.2 and 15.7 s before, and 15.3 and 16.1 after, beside a first pair of 26 and 20.

**The roofline.** On eight cores the writer's own work, to plan and index, is about 1.6 µs a claim. So 600,000 a second would need it never to wait, for the log, a check or a frame, and it waits for half
of the time. On one core with IFMA, signatures are 21% of a refill, lookups and reading ahead 21, commits and merges 15, decoding and hashing 9, indexing 9, the log 7 and the link 6. 140,000 a second needs a quarter off all of that.

**The hour's split.** A 30-minute split on half a core took 44.9 s at a load of about 65, and 15.9 µs a claim. Checks were 34% of it, the writer and the log 14, the live load's HTTP 14, commits and merges 11,
serving 8, and comparing 3. The hour allows 12.5 µs. Sending from a position, with no comparing and no copy, would save less than 1.5, so it still is not built, and the aim is still missed.

## With the store's pipeline

The aims were now 1.3 times 6bb436f's refill on one core, twice on eight, and the hour's split in 50 s on half a core, which is 10.4 µs a claim. **The first two are missed, and the third is unlikely to be met.**

A refill of a million claims over loopback, from the start of the process until it is ready, on a quiet machine with no IFMA (ddaa425). Three runs, in turn:

| Thousands of claims a second | 6bb436f | Now | Ratio of the medians |
| --- | --- | --- | --- |
| One core | 75, 76, 68 | 79, 83, 84 | 1.11 |
| Eight | 265, 256, 237 | 379, 405, 470 | 1.58 |

The other nodes' p99 was 21 to 41 ms meanwhile. We had no quiet machine for the heal. On a crowded one, a 15-minute split on half a core took 25 and 36 s, or 19 and 26 µs a claim.
In the profile of the second, checks are 35% (signatures 15), the writer 18, commits and merges 11, the live load's HTTP 10, the link's two ends 8, reading the log 3, the collector 4 and comparing 3.
So repair's part is about a seventh, and with none of it the aim would still depend on the machine.

**Repair keeps the store fed.** In three refills on eight cores it had no frame for the store during 2 to 3% of the time, and 16 or more during 89 to 96%. A sender spends 2.6 µs a claim:
reading the log 0.9, TLS 0.5, the socket 0.45, and scanning ids 0.25. Most of that is copies by the kernel.

| Tried (ade199a) | Result, on the crowded machine |
| --- | --- |
| A sender takes all its processors at once, and not after half a second | 600,000 claims on eight cores in 2.7, 2.2 and 3.0 s, against 3.3, 3.3 and 2.5. Kept, though that is within the noise. |
| A Supply stays in the buffer that it came in; ids are ticked off by a search from the last | The two were 1.3 and 2.3% of a profile on one core. No gain could be told from the noise. Kept. |
| Twice the window, and twice as many fetched ahead | 2.7, 2.7 and 2.1 s against 2.8, 2.7 and 3.1. Not kept, since the store was not waiting. |

**Compression** (925a9b8) leaves 417 bytes of the 748 that a refill receives for each claim, ids included. It costs the sender about 5.6 µs a claim, which is twice what all its other work does and half of what a heal may spend,
and so caps a refill near 180,000 a second. So only a node whose `compress` setting is on asks for it. The asker chooses, since it is the one that knows its link is slow.

## Live claims beside the checks

On two processors a backlog had a check worker on each, so the writer and every live claim waited 10 ms at a time for one ([the-tail-of-a-heal.md](the-tail-of-a-heal.md#what-a-claim-costs)).
We timed four nodes on half a core each, 320,000 claims short under the lab's peak, and `bench/ingest` on two whole cores. The machine was shared and has IFMA, so variants ran side by side and swapped cores.

| | A live claim reaches its own half, ms: median; most | The heal, s | A refill on two cores, thousands a second |
| --- | --- | --- | --- |
| As it was (four heals, six refills) | 369-434; 1,606-2,261 | 16.3-19.4 | 137-183, median 171 |
| Workers yield after each piece (one heal, of eight nodes) | 336; 754, against 397; 2,048 | | About the same, in four noisy runs |
| That, and one worker (one heal of each size) | 129 and 201; 688 and 1,212 | | 121-151, median 136 |
| **That, and the writer's goroutine checks pieces while it waits** (632f2e5) | 174-279; 639-1,196 | 15.6-18.2 | 160-189, median 172 |

One worker alone is best for live claims, since an idle processor hears the network at once, but it costs a fifth of a refill on two real cores. The last row costs nothing that we could measure.
On eight cores it refilled 382 to 468 thousand a second, against 395 to 440. In most of these heals, with any variant, some live claim from the other half still took 14 s or more. We did not look into that.

A claim cost 22 to 26 µs either way, with the live load, and the profile is as flat as before: signatures are 15%, the live load's HTTP 16 and the writer 15. Reading no more of the log than a frame takes would save
about 0.2 µs (estimated), and was left out. **The aim of 10 µs is still missed.**

Topic: Repair and readiness
