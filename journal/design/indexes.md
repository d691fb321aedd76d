# Pebble, or flat columns and sorted runs

## The problem

For each claim the store makes about four puts, four gets and two appends, and every node does so for every claim. An
early prototype put Pebble's share at 33 to 44 µs a claim with random keys, and flat rows at 3.5 to 9, but those had no
checksums, no recovery and every id in memory. The whole budget for a claim is about 50 µs. Ids that start with a
clock were expected to make Pebble much cheaper; nobody had measured that.

The indexes need less than a database gives. Nothing is deleted. The log is already a write-ahead log, so all they must
do is commit atomically with the log position that they cover. But they also need more: to open and serve on a full
disk, and to report every flipped bit.

## What was built

Both had one API, ran on the same crashable file system, and passed the same model and crash tests.

- **Pebble** (302a58f): no write-ahead log, no compression, Bloom filters, a 256 MiB cache, columns as 512-byte pages.
  Writes waited in our own sorted memtable and went in as one sorted batch, or Pebble could have flushed a claim before
  the log had.
- **Flat** (a6370fc; the store's since 1cfa5d8): columns are files of checksummed 1 KiB pages. Tables are immutable
  sorted runs, merged four at a time. One manifest names everything.

## Measured

`go run ./bench/store -millions 1,2,5,10,15,20 -cores 3` at e35e01e, built once with each index: small claims, real
signatures, 4,000 agents, answers checked at every stage. One run each, started together, on tmpfs, on a busy 32-core
EPYC. CPU is the store's whole process, of which decoding and signatures are about 17 µs.

| | Pebble at 1M | 5M | 20M | Flat at 1M | 5M | 20M |
| --- | --- | --- | --- | --- | --- | --- |
| CPU µs a claim | 93 | 99 | 114 | 35 | 35 | 38 |
| Index bytes a claim | 123 | 119 | 125 | 100 | 100 | 101 |
| Peak private MiB | 213 | 528 | 918 | 63 | 112 | 210 |
| Restart after a kill, s | 0.7 | 3.5 | 3.0 | 0.02 | 0.1 | 0.4 |
| A claim's count, p50 µs | 32 | 33 | 30 | 18 | 16 | 21 |
| A subject's findings, p50 µs | 69 | 106 | 106 | 61 | 71 | 68 |

A restart's time depends on how far the kill fell from a checkpoint; the worst of the six were 5.2 s and 2.2 s. On 100
real nodes a claim cost 109 µs at f35ad99, with Pebble, and 75 at 1cfa5d8.

Pebble's profile was 40% point reads, at several µs each for an iterator over every level, and 26% compactions. To be
fair to it, four other settings were tried at 2 million claims without signature checks, each also skipping ids above
the greatest. They were not committed.

| Setting | CPU µs | Index bytes |
| --- | --- | --- |
| As committed: compact at 8 files in level 0 | 64 | 121 |
| At 2 files | 77 | 130 |
| Row-based tables | 59 | 150 |
| Row-based, 2 KiB blocks, at 4 files, a 16 MiB base level | 58 | 151 |

The flat index takes about 19 µs in that mode, so no setting changes the outcome.

Pebble also failed the store's damage tests, which the flat index passed unchanged. It panics when it cannot write its
manifest, needs space to open, and missed flipped bits in its manifest and options files. Our crash test found one more
thing: it creates a manifest, creates the marker that points to it and removes the old marker with no folder sync
between, so where a crash may reorder those it opens as empty or not at all. The adapter added the syncs.

So the flat index stays. The price is about 2,300 lines of our own, in place of a library that many others test.

## Choices inside the flat index

- **A merge is at most a tenth of the index.** That bounds the spare disk without splitting runs into segments. Only the
  ids reach the cap, and their runs hardly overlap, so the first and last key rule most of them out.
- **Filters and fences load lazily**, for 1,024 blocks at a time, and a filter only after four reads in vain. Opening reads
  almost nothing. Old ids are sought only when present, so their filters, 250 MB at full size, stay on disk.
- **A column's last, partial page is in the manifest**, so a commit never rewrites a durable sector.
- **All tables of one commit share a file.** With the columns and the manifest, a commit is at most eight fsyncs.
- **Reads, not mappings.** A read costs about 2 µs here, and mapping might save two thirds of that. But a fault on a cold
  page stalls a Go thread without telling the scheduler, and a bad sector would be a signal. Not built then;
  [cheap-ingest.md](cheap-ingest.md) later built it for ingest alone.

## The serial step

A node catches up no faster than it can index under the write lock. That took 14 µs a claim, where 3 had been planned.
The wrong guess was that instructions were the cost. It was memory: a put into a 12 MB tree took 630 ns, nearly all of
it cache misses, and a claim made two reads from the kernel's cache at 2 µs each.

- Postings and subjects are seldom read, so they are appended unsorted and sorted in batches (34f9aea).
- Parents, findings and tallies are read beforehand by several goroutines. The writer rereads only what the index says
  may have changed (238bae3).

Together they brought the step to 4.3 µs. Total CPU did not move (36.2 to 35.6 µs), since most of the work was moved and
not saved. Three alternating runs on a quiet machine, 1cfa5d8 against fe3068d, `bench/catchup` on 300,000 claims:

| Claims a second | Before | After |
| --- | --- | --- |
| 8 cores | 42,500, 36,100, 41,200 | 64,100, 61,400, 68,200 |
| 1 core | 28,400, 25,900, 24,200 | 23,800, 22,700, 26,400 |

On one core it is no better, and perhaps worse. Eight cores then ran four phases in a row: reading a frame (1.3 µs a
claim), signatures (5.1), the reads (1.9) and the serial step (4.4). 21726cd checks the next frame's signatures during
the last two.

Three more alternating runs on a quiet machine, 59b97e3 against d514a84, timed a node from its start until it was ready,
pinned with `taskset`, filling from a peer that held 500,000 claims of 690 bytes from `bench/store -large`:

| Claims a second | Before | After |
| --- | --- | --- |
| 8 cores | 86,200, 88,900, 89,900 | 118,100, 119,600, 128,700 |
| 2 cores | 53,600, 56,000, 59,000 | 60,000, 53,200, 65,200 |
| 1 core | 34,000, 38,600, 38,300 | 30,600, 34,500, 35,500 |

With one core there is nothing to overlap and it only cost, so such a node now keeps to the old order.

The aims were 40,000 on one core and 200,000 on eight; both are missed. On eight cores a claim costs 32 to 35 µs of CPU
against 24 to 28 on one, so even perfect overlap would give about 240,000, and the reads and the serial step still run
one after the other. Half of the CPU is signatures. What is left on this side:

- Confirming a finding's 8-byte key from the log costs about 2.5 µs a claim. Keeping the whole id would save that for 11
  more bytes a claim, which leaves no room under 120 in a full store. Not built.
- Splitting one batch into stages was worked out on paper and dropped: on eight cores the signatures of a frame are
  all done before the first stage could be accepted.

[catching-up.md](catching-up.md) goes on from here.

Topic: The store
