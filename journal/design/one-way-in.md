# One pipeline for every way in

## The problem

At 6bb436f eight cores refilled a node only three times as fast as one, and rebuilt an index hardly faster than one. A pull, a live wave and a replay each had
their own loop round the same checks. A node answered 503 to everything until its rebuild ended. The aims were a refill 1.3 times as fast on one core and twice on eight, a rebuild at 400,000 claims a second,
publishes within 10 s of any start, and a cheaper live claim.

Figures marked *quiet* are from an otherwise idle Zen 3, which has no IFMA. The rest are from a Zen 5 with a load of 20 to 200 on its 32 cores, and can be compared only within a row.

## The roofline

From profiles of a refill of a million claims, in µs a claim, with no network:

| | Zen 5, one core | Zen 3, eight busy cores (quiet) |
| --- | --- | --- |
| Checks, on any core | 5.9, of which signatures 2.4 | 10.3 to 11.1 |
| Plan and log | 1.1 | 0.75 |
| Ledger | 0.2 | 0.2 |
| Tally | 1.0 | 1.0 |
| Commits, merges and the range tree, in the background | 1.3 | 1.2 |

The writer's three parts in a row allow about 500,000 a second. With the tally beside the other two, they allow 900,000. On the Zen 3 the sum binds first: 13.5 µs on eight cores is 590,000 a second, before TLS and sockets.
So there a perfect pipeline was not enough, and signatures had to get cheaper too.

## What was built

**The piece is the unit** (6fd8231). Workers check pieces of 256 blocks, oldest first, and the writer takes whichever are ready. The sort of each batch went: blocks go in the order given, and only those that lack a parent
are sorted and tried again. That removed the barrier between checking a batch and accepting it, and lets one core take a piece through every stage while it is in the cache. A replay is a stream whose blocks are in the log already.

**The tally runs beside the rest.** While it counts one plan, a second goroutine enters that plan in the ledger, then makes the next and logs it. Nothing is indexed before it is in the log, so a full disk still leaves nothing to undo.
The overlap lives inside one turn, which ends when anybody else waits. We had first meant to leave a logged plan open between turns, but then every other user of the writer would have had to finish it.
The tally was not sharded: at 1.0 µs it is not what binds.

**The timer slack was the cause of slow wake-ups** (115560d). A prototype had found that waking a goroutine took 1.6 ms, and cured that by polling for 50 ms. Before an idle thread takes a goroutine from a busy one, Go has it nap for 3 µs,
and wakes no other meanwhile. A node gives its timers 10 ms of slack, to calm the runtime's monitor. So our first pipeline made a real node slower. Threads now drop their slack while they share work, and take it back at the next live wave.

| Thousands of claims a second on eight cores, one run each | Refill | With a node's slack | Rebuild | With a node's slack |
| --- | --- | --- | --- | --- |
| Before (08ff665) | 305 | 269 | 131 | 141 |
| The pipeline | 456 | 191 | 522 | 245 |
| Commits of 32 MiB in a backlog | 479 | 168 | 553 | 209 |
| Slack dropped while sharing work | 454 | 523 | 469 | 656 |

**Commits follow how claims come, not the store's size** (115560d). They had grown with its square root, to 64 MiB. That was too small for a refill, which starts empty, and too large after a kill: each replayed claim costs a cold store
about one read of the disk. Live claims now get 4 MiB, and a backlog 32. We expected the small commits to cost a large store about 0.8 µs a claim. At 11 million, waves of 200 cost 18.1, 17.3 and 19.1 µs with them, and 19.5, 19.2 and 19.0 with 30 MiB.
Each stage was only 300,000 claims, so it saw no large merge.

At 10 million claims, with the page cache dropped, the store opened after a kill in 0.5 to 1.3 s (six runs, three with each size), and in 2.7 s after a kill in mid-backlog. That disk was not throttled. On 3,000 IOPS we reckon on 4 s, and 8 at worst.

**Wide tables for a backlog's signers** (b7a002a). A key's table in four parts of six teeth takes 10 doublings and 75 additions, where the usual one takes 50 and 83. It has 12 KiB, so a key gets one only after 20 signatures in a backlog, and loses it when that ends.

| µs a signature, 4,000 keys, one run | Usual | Wide |
| --- | --- | --- |
| AVX2 | 6.6 | 5.0 |
| IFMA | 2.4 | 2.2 |

With IFMA that is not worth 48 MiB, so it is off there. The first version waited for eight keys, to fill the lanes, and counted after checking. It served only a third of a log that had been published in batches, since each signer's run had passed by then.

**Smaller things.** A challenge is folded below four times the order in 18 multiplications, where the library's full reduction was 2.2% of a refill (23efc90). Table entries are prefetched a step ahead by their digits, and not whole.
Together they took a batch of 200 from 6.4 and 7.6 µs to 4.9 and 6.0 with AVX2, and from 2.4 and 3.1 to 2.3 and 2.6 with IFMA, on a machine too noisy to credit all of that. Two Go maps went (b7a002a): the signers' keys, and each signer's last run,
which were 4.6% and 6.4% of the profile of an ingest of conclusions. An import reads its next window while the last is ingested (64b7555): 200,000 claims in 4.6, 4.8 and 4.8 s, against the release's 6.1, 6.0 and 6.3.

## Publishes during a rebuild

The order of the log is the order of the index, so the log cannot grow while the index is behind it. The pool has a log of its own, budgets, and a status that every client knows. So during a replay every new block goes there, even if it lacks no parent,
and is released afterwards (115560d). The answer is 202 `pending`, flushed, with one copy.

| Option | Why not |
| --- | --- |
| Append to the log, and let the replay reach it | The log would hold claims whose ancestors nobody had checked. |
| Start the mesh as well, for a second copy | It would take the node for one with an old disk, and fetch what is in its own log. Every part of it would need a rule for that. |

So a claim published during a long rebuild is on one disk, and unseen by the lab, until that ends.

## A live claim: little gained

Leaves of three builds took turns in one lab with 5,000 signers, so that they met the same traffic at the same moment. The figures are CPU µs a claim, in one run. Two or three leaves of each build cost a fifth more than its others, for a cause
that we did not find, and these are the medians of the other four to six.

| ae8197c | With the pipeline, and subjects' cards | With cheaper challenges, prefetches and maps (b7a002a) |
| --- | --- | --- |
| 20.3 | 20.1 | 19.1 |

The profile is flat. Of a leaf, signatures are 17%, reading ahead 10, the tally 9, decoding and hashing 7, the log 6, commits and merges 7, ids 7, and the collector 4. Sockets, TLS, the scheduler and the monitor are the other third.
The store's share is about 12 µs there, and 9.8 in a refill with warm caches. So no arrangement of the same work can save more than 2 µs; a further gain must index less.

| Tried | Result |
| --- | --- |
| Huge pages for the whole heap, since the samples fall on prefetches | 18.2 µs against 18.3, for 4 MiB more. That is the third time that this guess has failed. |
| Touching every key's table first, so that the page walks overlap | Nothing; taken out. |
| A batch equation, on paper | R must be decompressed, which costs nearly what the base point's additions do. It saves 15% of the multiplications at 256 signatures, and a third at 2,048, as wide tables do. |

## Where it stands

The store alone, by `bench/ingest` on a million claims, quiet, on a real disk, with a node's slack. The second column is from before wide tables. The first's harness kept its blocks on the heap, which cost it a few per cent.

| Thousands of claims a second | 08ff665 | 23efc90, as it was before a rebase |
| --- | --- | --- |
| Refill, one core | 64, 78, 76 | 74, 85, 78 |
| Refill, eight | 254, 260, 252 | 416, 482, 449 |
| Rebuild, eight | 192, 190, 179 | 653, 667, 807 |

Real nodes with 600,000 claims, from the start to ready, with IFMA, at a load of 47 to 65 on 32 cores. Eight processors were allowed there, but far from all to be had.

| Seconds | 6bb436f | ddaa425 |
| --- | --- | --- |
| Refill, one processor; its CPU | 9.5, 9.6, 9.8; 8.5, 8.6, 8.6 | 8.5, 9.5, 9.9; 8.2, 8.8, 8.7 |
| Refill, eight | 3.3, 3.0, 3.7 | 2.4, 3.9, 4.3 |
| Rebuild, eight | 5.2, 5.1, 5.5 | 2.0, 2.3, 2.5 |
| Peak resident MiB in a refill on one, mapped files included | 171 to 175 | 223 to 263 |

So the rebuild meets its aim on a quiet machine. With IFMA one core refills no faster than the release, whose index had no cards to write. On a crowded machine the pipeline gains nothing on eight, and spends a seventh more CPU, partly in spinning.
A real refill with wide tables was not timed on a quiet machine. `BenchmarkIngestConclusions` takes 4.8, 5.2 and 5.8 µs a claim against 4.8, 5.4 and 5.4 at ae8197c, so the 15% that conclusions cost was not won back.

## Left

- Digits of 16 bits would let the base point have 11 teeth, and save a tenth of a wide check.
- A lookup in an old run checksums a whole block or page: 6% of a refill.
- A cold store takes over 100 µs of CPU a claim while its index is being read in.

Topic: The store
