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

Everything is then written twice, so a log gets zeros only while each 512 KiB of it sees eight flushes or more. A refill, or a node in a lab of 800, gets none.
The format is unchanged: recovery cuts zeros off like any torn tail.

