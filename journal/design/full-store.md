# A full store

## The question

The lab keeps 200 million claims on each node. Does a node at that size still ingest, restart and answer as it does at
one million?

## Method

`go run ./bench/store -seed 7 -cores 8 -millions 1,2,5,10,20,50,100,150,200` at fe3068d filled one node with 200 million
claims through `Ingest`, every signature checked, in 56 minutes. They are small (180 bytes of log each), by 4,000 agents:
40% observations, 42% relays and 18% derivations, making 79 million findings. A parent's age is spread evenly over the
powers of two, so at the end two in five are over a million claims old.

A claim is a function of the seed and its number. So the right answers come from a plain walk that shares nothing with
the store. After each stage the store's process was killed, its files were evicted from the page cache, and it was opened
and read: 1,000 counts and every finding of their subjects, 72,011 of them at the last stage. None was wrong.

This is one run, on a shared 32-core EPYC virtual machine with 125 GB of memory, whose load was mostly between 12 and
80. The fill itself had the whole store in the page cache to draw on. "Cold" means evicted in the guest; the host may
still have cached the disk. A cold read took about 0.1 ms.

## Results

Costs are for the claims added since the stage before. Reads are calls to the store, p50 in ms, warm / cold.

| Claims | 1M | 10M | 50M | 100M | 200M | Aim |
| --- | --- | --- | --- | --- | --- | --- |
| CPU µs a claim | 39.2 | 40.0 | 43.6 | 45.8 | 50.0 | 1.5 times; it is 1.28 |
| Wall µs a claim, 8 cores | 11.4 | 13.7 | 13.3 | 13.7 | 14.5 | |
| Peak private MiB | 77 | 143 | 270 | 422 | 713 | 2,048 |
| Index bytes a claim | 99.8 | 99.5 | 101.7 | 104.8 | 108.9 | 120 |
| Cold restart after a kill, s | 0.4 | 1.8 | 1.5 | 1.3 | 2.7 | 10 |
| A claim's count | 0.02 / 0.5 | 0.03 / 0.5 | 0.02 / 0.4 | 0.03 / 0.7 | 0.02 / 0.4 | as at 1M |
| A subject's first page | 0.06 / 0.9 | 0.07 / 1.4 | 0.08 / 1.4 | 0.12 / 2.2 | 0.14 / 1.6 | as at 1M |
| Reconciling 10 recent | 0.5 / 1.8 | 0.3 / 1.3 | 0.6 / 1.9 | 0.5 / 5.5 | 0.5 / 1.6 | as at 1M |
| Reconciling 10 scattered | 1.9 / 14 | 1.6 / 17 | 1.9 / 23 | 1.8 / 64 | 1.9 / 20 | as at 1M |

- The slowest of the nine restarts was 4.9 s, at 150 million. The time depends on how much log the last checkpoint left
  uncovered, and not on the store's size: with none, opening 200 million took 0.03 s.
- The last stage's wall time includes a pause of 40 s, or 0.8 µs a claim.
- A subject's page doubles with size, and its p99 goes from 0.4 / 6 to 2.2 / 34 ms. Hot subjects have more findings to
  list, and a scan visits more runs.
- The first 100 findings by `min_count`, one call each, at 1 million and at 200 million: for 2, 0.8 / 15 and 0.7 / 20 ms;
  for 5, 6.5 / 109 and 10 / 218. The threshold matters more than the size, because the list for 5 also holds every
  finding that counts 4.
- Index bytes grow with the store, mostly because origin sets do. With 20 times as many wide derivations
  (`-summaries 20`) they were 102 at 20 million; that was not run further.

The folder was then served by a real node (e1970e8, four cores, cold cache), alone in its lab, under `echomem load`
at 1,333 claims a second for 45 s. That traffic cites only its own claims. An empty node ran the same for 20 s.

| | Empty | 200 million |
| --- | --- | --- |
| p99 to a 201, ms | 4.6 | 8.1 |
| p99 for a claim, and for a subject's findings | 2.1, 2.9 | 3.2, 4.9 |
| CPU µs a claim, every one published here over HTTP | 661 | 643 |
| Private MiB | 49 | 337 |
| Ready after a kill, cold | not measured | 1.5 s |

## What broke

- **A cold restart read one page at a time.** Replaying the log looks up each claim's parents. At only 5 million claims
  that took 6.6 s, and it grew with the size of a checkpoint. The first fill was abandoned at 10 million. Replay now
  looks up a megabyte of records with 16 goroutines, and a checkpoint is at most 16 MiB, half of what it was (fe3068d).
  The same stage then restarted in 1.1 s. Live batches in a large store use the same goroutines.
- **That fix could have broken the other extreme.** A goroutine that waits in a read holds a thread, and 1,000 nodes with
  16 more each would reach one machine's limit of 32,768. Below 2 million claims there is now at most one for each core
  (d514a84). This was found by arithmetic, not seen.
- **A rebuild ignored SIGTERM** for as long as it ran. It now stops, and resumes from its last checkpoint (11cecc7).
- **The benchmark misled us once.** It reported one median over five values of `min_count`, which rose from 1.3 to 8 ms
  and looked like a cost of size. A small store simply has no findings at the high thresholds.

## What still falls short

- **A refill is felt by its peers.** A new node filled from the full one at 75,000 claims a second (30 s measured, eight
  cores, under the same load). The full node's p99 for reads rose to 12 and 16 ms, and to a 201 to 215 ms: in a lab of
  two, the filling node holds the second copy. With four nodes and 400,000 claims (`bench/catchup -nodes 4 -cores 4`, three
  seeds) p99 to a 201 rose from 4, 7 and 5 ms to 33, 59 and 33, while p99 to counted stayed within 41 ms. At
  that rate a whole store takes about 45 minutes; that is extrapolated.
- **A cold list holds the read lock**, 256 entries at a time, and publishes wait behind it. With the cache emptied before
  each of five `min_count` queries, p99 to a 201 was 39, 47 and 83 ms. Ending each step after 2 ms gave 43, 27 and 32, and
  made the queries about 40% slower. The ranges overlap, so it was not kept.
- **Ingest with too little memory was not measured.** A node whose page cache cannot hold the 22 GB of index will read
  the disk once or twice for each old parent. At the lab's peak that is a few thousand reads a second, by estimate.
- Filters and fences are never evicted. They are what grows in the memory row, about 3 bytes a claim with the
  collector's headroom.

## Again, with the second index (9ba244b)

[Salted finding keys and appending memtables](catching-up.md) changed the index, so the fill was repeated with seed 29. It took 29 minutes on
a quieter host, so its times cannot be set against those above. All 1,000 counts and 90,870 findings of the last stage were right.

| Claims | 1M | 10M | 50M | 100M | 150M | 200M |
| --- | --- | --- | --- | --- | --- | --- |
| CPU µs a claim | 21.4 | 23.5 | 26.5 | 26.2 | 27.7 | 28.1 |
| Peak private MiB | 117 | 146 | 267 | 418 | 547 | 730 |
| Index bytes a claim | 100.5 | 102.9 | 104.8 | 108.3 | 110.2 | 112.0 |
| Cold restart after a kill, s | 0.4 | 0.5 | 1.0 | 1.9 | 2.5 | 1.4 |

The ratio is 1.31, and the longer keys cost 3 bytes a claim. Most of what a refill cost its peers turned out to be
[a bug in Confirm](publishing-under-load.md).

## Again, with cheap ingest (d5ff980)

[A claim now costs less than half as much](cheap-ingest.md), so the same few microseconds of old parents and merges weigh more in the ratio. One fill with seed 7 and `-cores 6` took 10 minutes, on a machine
whose load was between 20 and 90:

| Claims | 1M | 2M | 10M | 50M | 98M |
| --- | --- | --- | --- | --- | --- |
| CPU µs a claim, since the stage before | 9.20 | 9.55 | 10.93 | 11.94 | 13.47 |
| Peak private MiB | 95 | 125 | 224 | 393 | 510 |

That is 1.46. The store was then carried on with `-cores 1 -batch 1450`, each time beside a new store that went from 0.5 to 1.5 million:

| Claims | Commit | Full | Small | Ratio | Peak private MiB |
| --- | --- | --- | --- | --- | --- |
| 98M to 100M | 148c991 | 14.51 | 9.58 | 1.51 | 461 |
| 100M to 102M | 963ddb8 | 11.97 | 8.35 | 1.43 | 459 |
| 106M to 109M | 963ddb8 | 11.20 | 8.09 | 1.38 | 534 |

A run from 103 to 106 million gave 1.27, and is left out: the disk had filled during the run before it, so some of its claims were duplicates.

- Merges come in lumps: 2.4 µs a claim in the first row, and 0.4 in the second. 963ddb8 lets large runs that hardly overlap, such as those of ids, wait for twelve of their kind and not four. No run was long enough to show what that saves.
- A new process pays about 1 µs a claim, over its first million, to fault the index into its maps. From 109.0 to 109.3 million, on six cores, a claim cost 19 µs.
- At 109.3 million a cold restart after a kill took 2.95 s, and 1,000 counts and 37,694 findings equalled a plain walk.
- **With nothing in the page cache**, the next 100,000 claims in waves of 200 took 118 µs each on two cores, which is six times the lab's peak rate.
- The index has 184 bytes a claim, where the released one had 108. 200 million claims were not run; by the slope from 50 to 98 million they would take about 760 MiB.

Topic: The store
