# The limits of the live path

The aim was 0.8 of 1a5a7f9's CPU for a claim on 100 nodes, with half its delay and with packing. **It is missed, and we see no way for this design to reach it.** This entry says why, for that aim and its neighbours.

## Where it ended

In turn, on 32 EPYC vCPUs without AVX-512, with the stores and both programs on tmpfs. No run is left out, and no count was wrong.

    echomem load --echomem PROGRAM --nodes 100 --text mix --reads 0 --preload 30000 --duration 20s

| | 1a5a7f9 | d0ef7a72 | Aim |
| --- | --- | --- | --- |
| CPU a claim a node during the traffic, µs | 35.7, 29.0, 32.7 | 43.0, 47.4, 35.9 | 0.8 times |
| Worst node's p99, ms | 195, 186, 190 | 90, 92, 86 | 90 |
| Median to a 201, ms | 5.8, 5.7, 6.4 | 3.6, 3.9, 3.5 | 3.3 |
| p99 to a 201, ms | 24, 22, 37 | 20, 36, 30 | |

The pairs' CPU ratios are 1.20, 1.63 and 1.10, and the medians' 1.31. **So these runs do not show the tenth that huge pages gained on a Xeon.** Either the host's swings hide it, or the gain is smaller here. A mixed lab on this machine would tell, and was not run.

## The budget

One run each of 100 nodes under `perf`, kernel included, at a steady 1,333 claims a second of `--text mix` on 30,000 claims. The Xeon, with AVX-512, was so busy that both labs fell a second behind, which gives both long waves.
So the table shows what the new build adds *before* short waves do. The floors are estimates for warm caches, most of them from [the leaf's](a-leaf-with-a-large-store.md).

| µs a claim, over all nodes | 1a5a7f9 | 4b02af00 | Floor |
| --- | --- | --- | --- |
| Signatures | 6.7 | 5.7 | 2.7, measured in batches of 200 |
| Publishing, which one node in 100 does | 4.2 | 5.4 | 1.0, measured in a flood |
| The protocol and its driver | 3.4 | 4.5 | 0.5 |
| The tally, plan and ledger | 3.4 | 4.5 | 0.5 |
| Unpacking | | 4.3 | 1.0 |
| Lookups and reading ahead | 2.2 | 3.1 | 0.6 |
| Hashing and decoding | 2.2 | 2.4 | 0.9 |
| Commits and merges | 2.8 | 2.4 | 0.8 |
| Sockets and TLS | 3.0 | 2.3 | 0.7 |
| The scheduler, its monitor and the rest | 1.8 | 2.2 | 0.5 |
| The feed | 1.4 | 1.5 | 0.3 |
| The collector | 1.0 | 1.4 | 0 |
| Packing, at both roots | | 1.3 | 0.3 |
| The log | 1.3 | 1.2 | 0.4 |
| **In all** | **33.4** | **42.2** | **10.2** |

Across the rows, system calls are 3.9 µs, allocating 2.0 and page faults 0.3. Flushes cost nothing here, on tmpfs.

## What stops each aim

**0.8 of the CPU on 100 nodes** is 26.7 µs in this table. Packing adds 5.6 and saves under 1 in sockets and the log. Without it, and with no protocol, collector or scheduler at all, 28.5 would be left.
The floor is far lower, but it is for warm caches, and a node works for about 2 ms in each 59. Most parts take two to nine times their floor for that common reason, and the largest function, the verifier's addition, is 4.2%.
[Huge pages](../design/huge-pages.md) remove the share of that which is address translation. What would remove the rest is larger batches, and those are the delay that was the other aim.

These were weighed and not built. Each figure is an estimate from the profile, and together they are under a tenth.

| Change | µs | Why not |
| --- | --- | --- |
| The second root does not pack for itself | 0.6 | It stores a claim before the first root's frame comes, so it would pack it later anyway. |
| A base point of 16 teeth in the shared tables: 55 steps for 71 | 0.4, or 0.9 with AVX2 | 6 MiB more, and 16 more misses of the cache for each signature |
| A publish's reply does not read its finding's first claim | 0.2 | The reply gives the subject that it inherits. |
| No allocation for each small packed frame | 0.2 | Too small to measure |
| A signature's digits by transposing bits | 0.1 | The same |

[Positions](../design/positions-in-place-of-keys.md), [raw system calls and fewer frames](what-the-mesh-costs.md) were built before, and gained 1 to 5% each.

**A p99 of 90 ms** is met in two runs of three. A wave takes 59 of those, and shorter ones cost more CPU.

**A 201 in 3.3 ms** is missed by 0.2 to 0.6. The load program sends 0.2 ms late, a publisher works for about 0.5, and a keeper gathers for up to 1, on a timer with 1 of slack. We did not trace the rest.
Gathering less is the likely lever, but going from 4 ms to 1 [already cost](../design/the-pace-of-waves.md) the first root 30% more CPU.

**A leaf at 0.7.** Its waves are full and its core is warm, so huge pages should give it the 3% that they gave other busy nodes. It was not timed again.
[Its budget](a-leaf-with-a-large-store.md) stands: signatures, hashing and unpacking are 6.9 µs of the 13.7 allowed, and the index would have to halve with no step over 0.5 µs.

**1.5 times the throughput of six nodes** is 27,000 single claims a second, or 37 µs of each core for a claim, and 22 µs in batches. [They took](../design/what-a-flood-of-publishes-costs.md) 35 to 38 and 20 to 23.
So those rates need every core full, while a delay of 250 ms needs room for commits and merges. We put the further saving needed at a fifth, and the largest part, verifying, is an eighth. It was not timed again.

Topic: Measuring speed
