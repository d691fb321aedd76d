# What the fixes of level 4 cost

Topic: Measuring speed

`echomem load --nodes 16 --duration 25s`, at 1,333 claims a second with bursts, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk.
The two commits ran in turn, three times each. Each figure is the median, and then the range.

| | de97a1f | d068c2e4 |
| --- | --- | --- |
| CPU a claim a node, µs | 97 (96-102) | 105 (101-110) |
| A 201 at the median, ms | 4.1 (3.9-4.4) | 6.1 (5.4-7.7) |
| Counted on a node at the median, ms | 37 (37-40) | 38 (37-39) |
| The worst node's p99, ms | 156 (97-164) | 96 (92-137) |
| Bytes received for a block's byte | 0.644 | 0.643 |
| Private memory, MiB | 46 | 46 |

A 201 takes half as long again. The manifest's note of what is flushed is now itself flushed before anything is acknowledged, so each side has two flushes in a row.
Without that, damage to the last second before a power cut passed for a torn write ([301](../bugs/301-a-store-knows-what-it-has-lost.md)). It was not tuned.
The p99 varies more between runs than between commits.

The same runs of e79cfa2d gave 112 µs of CPU (111-115) against 102 (102-106), and a median 201 of 6.3 ms (6.3-6.6) against 4.3 (4.1-4.4).

With the new counting rules and the fixes of second copies, 6844574e gave 115 µs (103-123) against 98 (94-102), and a median 201 of 6.4 ms (5.2-12.8) against 4.0 (4.0-4.5).
Its slowest run waited 32 s for the host's cores, where the other five waited 4 s at most. Its other two took 13% and 5% more CPU than the run before each, which is about what the second flush
already cost. So these runs show no further cost, and cannot rule out a few per cent.

## With runs, and on disk

The same load with `--runs 0.3`, on a lab of 16 from `cluster init` with two cores each, three times each in turn. The folders were measured after a clean stop, with about 35,760 claims on each node.

| | de97a1f | 7c23a653 |
| --- | --- | --- |
| CPU a claim a node, µs | 99 (96-105) | 115 (112-118) |
| Counted on a node at the median, ms | 37 (37-39) | 40 (39-57) |
| Counted on a node at p99, ms | 93 (89-100) | 93 (91-967) |
| A node's `data/`, MiB | 19.0 (19.0-19.0) | 19.1 (19.0-19.1) |
| Private memory, MiB | 55 (53-55) | 55 (55-60) |

The slow run waited 26 s for the host's cores, and the others 4 s at most. A claim takes a sixth more CPU. About half of that came with the second flush.
The rest was not traced. By reading, a publish with a run now looks up its finding, and each 201 writes a note of the last claim that was called stored. None of it was tuned.

## At 089942c0

The first load again, three times each in turn. No run waited more than 0.4 s for the host's cores.

| | de97a1f | 089942c0 |
| --- | --- | --- |
| CPU a claim a node, µs | 92 (91-99) | 114 (111-118) |
| A 201 at the median, ms | 3.7 (3.5-4.1) | 6.3 (6.0-6.6) |
| Counted on a node at the median, ms | 37 (36-37) | 39 (39-40) |
| Counted on a node at p99, ms | 92 (90-106) | 93 (92-98) |
| Private memory, MiB | 46 | 47 |

That is 23% more CPU. The figure of 114 µs is what 6844574e and 7c23a653 gave, but de97a1f ran faster this time, so a few per cent may be new.
Since then each 201 has come to take a lock, and to add its claim to a list of the latest that were called stored. The disk was not measured again.
