# Flushing the log

## The problem

Each publish is flushed on two nodes. In a lab of 100 that is 27 flushes a second on each, and they were the largest single item in a publish: 64 to 86 µs of CPU each. An append gives a file new blocks and a new
length, so its flush must allocate and write those too.

## Options

A small C program on ext4 wrote 36 kB and then 800 bytes, and flushed, 300 times. It was run twice, on a busy machine, and not committed.

| CPU µs for the writes and the flush | With the 36 kB | Without |
| --- | --- | --- |
| Append | 314, 306 | 95, 98 |
| `fallocate` ahead | 289, 315 | 86, 99 |
| Zeros ahead, 1 MiB in one write | 218, 254 | 134, 129 |
| Zeros ahead, with `O_DIRECT` | 261, 313 | 110, 90 |
| Zeros ahead, 16 KiB at a time | 225, 223 | 103, 113 |

`fallocate` leaves extents that the flush must still convert. One large write of zeros makes one large page in the cache, and each small flush then goes over all of it.

The last row was built (33797ee). On 12 real nodes with the flushes of a lab of 100 (`load --nodes 12 --batch 8`), side by side, twice:

| | Zeros | None |
| --- | --- | --- |
| CPU µs a claim a node | 32.9, 31.4 | 34.9, 33.1 |
| p99 to a 201, ms | 15.4, 13.6 | 11.5, 12.8 |

That writes much of the log twice, so a log got zeros only while each 512 KiB of it saw eight flushes or more. Nodes take the same claims, and so wrote their zeros at the same
instant; 57d2e53 drew the length at random.

## At full size

That gain was a wrong guide. A real lab of 100 on one disk, on a quiet Zen 3, 2b12a68 with zeros and without, alternately, for 20 s each:

| | Zeros | None |
| --- | --- | --- |
| CPU µs a claim a node | 31.6, 32.0, 31.6 | 40.4, 32.1, 31.2 |
| p99 to a 201, ms | 32, 52, 72 | 188, 31, 47 |

The first run without zeros was the machine's first, on memory that had never been touched. Three more pairs of 15 s were run separately on such a machine, before 57d2e53:

| | Zeros | None |
| --- | --- | --- |
| CPU µs a claim a node | 34.1, 33.3, 32.8 | 34.3, 34.4, 33.2 |
| p99 to a 201, ms | 51, 47, 45 | 40, 57, 38 |
| MB written to the disk | 3,060 | 2,520 |

So over five pairs zeros saved 0.3 µs, or 1%, and the p99 was worse in four. We did not find out why the saving on 12 nodes did not carry over. The profile of 100 nodes showed flushes still
writing the inode, whose time stamp changes with each write.

## Decision

The p99 was nearer its aim than the CPU, so the log is a plain append again (cda359c). Zeros also made it likelier that a power cut leaves a gap before an unflushed record, which `verify` cannot tell from damage.

What stays is one yield before a flush, so that on one processor those who are about to append share it (33797ee). Its effect was not measured alone.

Nodes also start a new segment at the same byte, which takes two flushes under the writer's lock. Segments of a random 12 to 24 MiB in place of 4 were expected to lower the p99. In two pairs on a busy machine
it was 63 and 92 ms with them, against 36 and 44, so they were not committed. The p99 to a 201 on one shared disk remains above its aim of 25 ms.

Topic: The store
