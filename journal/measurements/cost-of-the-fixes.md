# What the fixes cost together

The fixes between 8ea00bc and 66d836f put a little work on every publish: a table of requests under way, a second check of the token, two more passes over its text for secrets, and a note of how far the log is flushed.

We ran each build's own `echomem load --nodes 60 --duration 20s --seed 8820 --retractions 0.02 --runs 0.1` four times, by turns, on 32 AMD EPYC cores with nothing else running. The runs are in order.

| | 8ea00bc | 66d836f |
| --- | --- | --- |
| CPU a claim a node, µs | 44.8, 37.4, 36.8, 34.0 | 37.1, 38.1, 34.8, 34.5 |
| Worst node's p99 to counted, ms | 188, 193, 184, 184 | 184, 190, 184, 184 |
| p99 to a 201, ms | 46.6, 35.3, 27.9, 25.6 | 28.9, 45.1, 23.8, 26.1 |

No difference shows. The machine's own drift, a quarter from the first run to the last, is larger than anything between the builds. With 60 nodes a publish is a small part of a node's work, so this would hide a cost of some microseconds for each.

## Beside 0.2.0

The same command, four times each and by turns, for 6bb436f and d0c310c. That span has the two trees and the other work of 8ea00bc as well as the fixes. The host was shared, and the last row says how long the runs waited for it.

| | 6bb436f | d0c310c |
| --- | --- | --- |
| CPU a claim a node, µs | 63.7, 39.8, 44.1, 52.9 | 37.3, 41.1, 38.3, 52.6 |
| Worst node's p99 to counted, ms | 2,359, 203, 221, 2,359 | 184, 186, 186, 877 |
| Median to a 201, ms | 16.1, 3.3, 4.4, 18.2 | 6.8, 7.4, 7.2, 8.6 |
| Bytes received for a block's byte | 0.99 in each | 1.17, 1.17, 1.17, 1.29 |
| Private memory, MiB | 34, 31, 31, 35 | 37, 37, 37, 41 |
| Seconds that the cores waited for the host | 78, 2, 19, 117 | 14, 8, 4, 33 |

The three runs that waited most are the slow ones, and say nothing of the builds. In the others the CPU is alike, a typical 201 takes 3 ms longer, and a node takes 17% more bytes and 6 MiB more memory.

We ran it again for 49f47b2, which has nearly all the fixes, on a quiet host.

| | 6bb436f | 49f47b2 |
| --- | --- | --- |
| CPU a claim a node, µs | 46.6, 40.4, 40.7, 42.8 | 38.8, 38.6, 39.6, 39.4 |
| The same on the busiest node | 156, 149, 148, 149 | 173, 174, 161, 169 |
| Worst node's p99 to counted, ms | 240, 190, 188, 190 | 184, 184, 190, 186 |
| Median to a 201, ms | 3.3, 3.2, 3.2, 3.5 | 6.7, 6.9, 6.8, 6.8 |
| p99 to a 201, ms | 50, 26, 33, 40 | 23, 38, 24, 44 |
| Bytes received for a block's byte | 0.99 in each | 1.17 in each |
| Private memory, MiB | 31, 30, 31, 31 | 37 in each |

That is as at d0c310c, so the later fixes added nothing that shows. The busiest node uses about an eighth more CPU than in the release.

And once more for 13ea0a2, on a quiet host. The fixes after it touch only expiry and the importer.

| | 6bb436f | 13ea0a2 |
| --- | --- | --- |
| CPU a claim a node, µs | 45.2, 40.1, 39.9, 38.9 | 37.9, 37.8, 37.3, 37.3 |
| The same on the busiest node | 145, 144, 146, 141 | 169, 160, 168, 169 |
| Worst node's p99 to counted, ms | 193, 188, 197, 190 | 184, 188, 184, 184 |
| Median to a 201, ms | 3.3, 3.1, 3.1, 3.0 | 6.5, 6.8, 6.6, 6.6 |
| p99 to a 201, ms | 33, 28, 24, 25 | 22, 31, 23, 23 |
| Bytes received for a block's byte | 0.99 in each | 1.17 in each |
| Private memory, MiB | 31, 31, 31, 30 | 37 in each |

So all the fixes together, with the two trees, double the time of a typical 201. They cost 17% more bytes, 6 MiB, and about a sixth more CPU on the busiest node. The mean CPU and the delays at the 99th percentile are no worse.
Each build makes its own load, and the newer one's blocks are 2% smaller and 1% fewer.

## The index

The fixes for [361](../bugs/361-newest-first.md), [560](../bugs/560-watch-on-rerun-findings.md) and [562](../bugs/562-publish-walks-its-finding.md) each add entries. We ran `bench/store -millions 5 -samples 200 -differences 0` three times each, by turns, on the same kind of machine.

| | d75eae1 | fffc03e |
| --- | --- | --- |
| CPU a claim, µs | 16.9, 14.4, 15.0 | 16.2, 15.6, 17.4 |
| Time a claim in `Ingest`, µs | 2.80, 2.39, 2.47 | 2.93, 2.82, 3.18 |
| Index a claim, bytes | 158, 156, 158 | 170, 171, 169 |
| First page of `min_count=5`, cold, ms | 140, 124, 157 | 493, 496, 576 |
| The same, warm | 7.9, 6.6, 8.5 | 45, 50, 52 |
| First page of `min_count=2`, warm | 0.7, 0.9, 1.4 | 1.0, 1.0, 1.0 |
| First page of `sort=count`, warm | 8.0, 8.3, 8.0 | 5.0, 7.1, 5.9 |

So the index is 8% larger, and the writer about a sixth slower. A sparse list of some thousands is the worst hit, since it is sorted whole for each page. The other reads did not move.

Not timed: stores of over 5 million claims, the soft limit on a node's memory, and the watch's new `version`.

## Version 6, final drops, zones and the smaller window, beside 0.3.0

`echomem load --nodes 60 --duration 15s --seed 9137 --retractions 0.02 --runs 0.1`, three times each and by turns, on 32 quiet AMD EPYC cores. The last row is a dry run of `retain` on one node with 400,000 claims of `load`, 5% of them retractions.

| | 1a5a7f9 | 4d573f1 |
| --- | --- | --- |
| CPU a claim a node, µs | 46.2, 38.7, 39.0 | 39.4, 36.0, 40.1 |
| The same on the busiest node | 181, 172, 174 | 180, 158, 182 |
| Worst node's p99 to counted, ms | 186, 184, 184 | 184, 184, 184 |
| Median to a 201, ms | 7.5, 7.1, 6.9 | 7.3, 6.9, 7.9 |
| p99 to a 201, ms | 51, 68, 29 | 28, 28, 46 |
| Bytes received for a block's byte | 1.16 in each | 1.16 in each |
| A marking, ms | 1,231, 1,044, 1,214 | 1,156, 1,119, 1,087 |

No difference shows below capacity. That marking kept about 4% more claims, probably for its young retractions. This traffic has no `report` or `key`.

Topic: Measuring speed
