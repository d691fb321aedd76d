# Making ingest cheap

## The problem

After the store was split into parts (6dea189), a claim cost it 7.5 µs on one core in `bench/store`, and a refill of a real node 10.8 µs. Of that, 5.1 µs was in the writer's turn,
so eight cores gave only 181,000 claims a second. The aims were 7 µs for a whole refill, 1.5 µs in the turn, and 3.5 µs for the store and its log in a live wave.

All figures here are from a shared 32-core EPYC (Zen 5) under a load of 15 to 50, unless they say otherwise. The same signature check took 1.7 to 2.6 µs from one run to the next,
so compare only runs that were made side by side.

## The roofline

Worked out, not measured, for a block of 720 bytes with 1.3 parents, without its signature:

| Step | Bound | µs |
| --- | --- | --- |
| SHA-256 of the payload and the finding | 12 blocks at 33 ns | 0.4 |
| Decoding | 14 items, and UTF-8 | 0.1 |
| Log | One checksum, two copies, a sixth of a fresh page | 0.5 |
| Lookups and writes in memory | About 12 cache lines, 10 at a time | 0.5 |
| Old parents | 0.5 pages or blocks, each checksummed | 0.2 |
| Commits, merges and the range tree | 2.4 entries sorted once and copied twice; 180 bytes written three times | 0.7 |
| **In all** | | **2.4** |

The profile was far from that for one reason: every lookup was a chain of cache misses or a system call, and the writer waited for each in turn.

## What was done

- **Lookups go by batches, before the turn** (34691cc). `Table.Look` takes each step for 64 keys together: cells, entries, filters, fences, blocks. It leaves a *hint*: the answer, and which
  memtable was then the newest. The writer probes only that memtable and later ones, so it never reads the disk, and a hint cannot be stale. The tally reads parents' rows in the same stage.
- **Decoding allocates nothing** (34691cc). Parents are the payload's own bytes, and evidence comes from a slab.
- **The log is written beside the indexing** (34691cc, 5a6b087). A turn is cut into stretches, and a stretch is indexed only once it is in the log. So a full disk still changes nothing, and there is nothing to undo.
- **Old entries are read through memory maps** (2fd3f88). See below.
- **Commits grow with the square root of the store**, from 4 to 64 MiB, each process at its own random offset (33797ee, 77c190d). Nodes take the same claims, and had all flushed at the same instant.
- **The collector is paced** (fb791ea, 910ed5d). A large heap has few pointers, so it needs no room to double. A refill allocated so fast that write barriers alone took 0.7 µs a claim, so it gets more room.

## Reads or memory maps

[indexes.md](indexes.md) had rejected maps without building them. With hints in place, `pread` and its checksum were a fifth of all ingest at one million claims, and over a quarter at 13 million.
`bench/store -cores 1 -batch 1450`, fb791ea against a patch that only mapped the files:

| CPU µs a claim | At 1M | At 12 to 13M | Ratio |
| --- | --- | --- | --- |
| Reads | 8.20 | 11.35 | 1.38 |
| Maps | 7.14 | 8.22 | 1.15 |

With reads, 100 million claims would have missed the aim of 1.5; that is extrapolated. The old objections still hold, and shaped the design:

| Objection | Answer |
| --- | --- |
| A fault holds up a whole processor of the runtime | Only the checks of a wave use maps. Queries read, so a cold query still stalls nothing else. Once lookups are slow and the process is taking major faults, the checks read too, 16 at a time. |
| A bad sector or a short file is a signal | The fault is recovered as `ErrCorrupt`. Every unit's checksum is tested on every read, as before. |

The price is that `top` counts the mapped part of the page cache as the node's resident memory. Private memory is unchanged.

The first test for a cold store went by the clock alone. On a throttled core each preemption looked like a disk, so it now needs page faults as well (148c991).

## What did not pay

- **More commits in memory.** A parent's age is spread evenly over the powers of two, so doubling the window gains little. With maps, keeping two commits or one cost the same
  (8.81 and 8.94 against 8.88 and 9.06 µs catching up; 9.78 and 10.33 against 9.02 and 10.76 live), and one takes 10 to 13 MiB less (77c190d).
- **A new random size for each commit.** The next memtable is sized by the last, so it kept outgrowing its memory and doubling. The offset is now drawn once.
- **Several checked batches in one turn** (910ed5d, removed in 148c991). It gave 245,000 to 257,000 claims a second against 271,000 to 281,000, on a machine too busy to tell them apart, and a pull can
  simply join its frames. Its first form left orphans waiting for parents that the same turn had accepted: a turn's blocks must be in id order.
- **Zeros ahead of the log**, to make flushes cheaper: [flushing-the-log.md](flushing-the-log.md).
- **A compressed log**: [compressed-log.md](compressed-log.md).

The plan keeps a small hash table of its own. It holds blocks that may yet fail to reach the log, and a memtable cannot take an entry back.

## Where it stands

On 100 nodes at 1,333 claims a second (5bbb6b3, `perf`, kernel included), in µs a claim a node. The lab's total was 23.4 in that run, whose log still had zeros ahead of it.

| Part | µs |
| --- | --- |
| Signatures | 1.8 |
| Decoding and hashing | 0.7 |
| Keys, lookups and sorting, before the turn | 1.3 |
| Planning, the ledger and publishing | 0.9 |
| The tally | 1.2 |
| Appending to the log | 0.9 |
| Commits and the range tree | 0.8 |
| Flushes for publishes and second copies | 1.8 |

So the store and its log take 5.8 µs with the tally and without flushes, against the aim of 3.5. About 1 µs of that is single claims: a publish's own ingest costs about 60 µs, a third of it the write.
No function stands out any more. Code and data are cold at each wave, and that about doubles every step.

In a refill on one core (58f08cf), the turn took 1.4 µs, of which 0.45 was the log, and the node took 119,000 claims a second. [full-store.md](full-store.md) has the figures at 100 million.

Topic: The store
