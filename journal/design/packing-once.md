# Packing once, in fact

## The problem

A claim was to be packed by one node. [It often was by all](../measurements/what-packing-costs.md): background packing took up to 29% of a starved lab's CPU, which starved it more.
Live claims cost 43 µs against 28, and a refill on eight cores went at 0.55 of its old speed.

## Which way plain claims came

A build with counters ran `load --nodes 48 --duration 30s --text mix` on eight cores of a very busy machine, once before and once after. Both labs fell seconds behind, the first by more.
In both, the first root went on packing under strain.

| Thousands of claims accepted plain from a tree link, over all nodes | Before | After |
| --- | --- | --- |
| **The second root's waves** | **421** | **0.6** |
| The first root's waves, as before the first dictionary | 39 | 10 |
| Answers to a Want | 24 | 4 |
| On the way up | 8 | 12 |
| Share of all accepted, % | 39 | 1.4 |
| Bytes received for a block's byte | 0.88 | 0.53 |

When the first root is late, the second brings the claims, and it packed nothing. That is why making only the first go on had gained nothing.

## What changed

| Found | Change | By itself |
| --- | --- | --- |
| The above | Every node that makes waves packs, however busy. It also packs, as it sends them, claims that waited in its pool. | The table above |
| A publisher packed from 8 KiB a second, which is every node of 100. Each spent 50 ms and up to 8 MiB on each dictionary's index, all at one moment. | From 32 claims or KiB a second. | Not timed alone |
| One plain claim had a whole file rewritten, with a new index, on all nodes together. Packing also lifted its own limit. | While claims come, a pass waits until it gains 8 to 16 MiB. It takes a fifth of a core until it is behind. | Not timed alone. It puts work off: a run of 30 s does not show it. |
| The writer waited while the next dictionary's two files were flushed. | It does not. | Not timed |
| The library's decoder | [Our own](a-decoder-for-one-claim.md) | 3.8 to 1.9 µs |
| A backlog was unpacked by its link's reader, on one core. | By several jobs, just before the store takes each batch. | With the decoder, 0.55 to 0.82 of the old speed on eight cores |
| To serve or scrub a code that leans, the log unpacked it and all that it leans on. With claims in batches, that was about half of all. | Only if what it leans on is left out. | It was 43% of reading frames for a refill, and 5% of a heal's CPU. |
| An export unpacked and wrote by turns. | Side by side. | 4.0 to 4.3 s became 3.4 to 3.6 |

## Measured

Three alternating runs each, on a 32-core EPYC without AVX-512. The builds differ in much more than packing.

| `load --nodes 100 --duration 30s` | 1a5a7f9 | Before, in other runs | With the first six changes |
| --- | --- | --- | --- |
| CPU a claim a node, µs | 38.7, 30.5, 30.4 | 46.4, 41.7, 43.1 | 34.0, 36.5, 35.1 |
| p99 to a 201, ms | 221, 32, 31 | 109, 77, 62 | 43, 101, 42 |
| Memory, MiB | 45, 42, 42 | 54 | 48, 47, 47 |
| Bytes received for a block's byte | 1.16 to 1.22 | 0.67 | 0.65 |

To see packing by itself, one build ran with it and without, on the mix. Its host was taking CPU away, and every run fell behind, so **the aim of 3 µs is not shown**:
52.1, 48.2 and 51.3 µs with, and 58.8, 48.3 and 45.4 without. Memory was 44 MiB against 43 to 45, and bytes 0.50 to 0.52 against 1.3 to 1.4.
The aim for bytes was 0.45. Packed blocks are about 0.33, and the rest is keys, copies for keepers, duplicates and a new lab's three dictionaries.

| Seconds, for 501,000 claims of the mix on tmpfs | 1a5a7f9 | Now | Speed | Aim |
| --- | --- | --- | --- | --- |
| A refill over 500 Mbit/s (`tc tbf`) | 8.23, 8.16, 8.18 | 3.17, 3.09, 3.10 | 2.6 | 2: met |
| On one core | 7.55, 8.17, 7.29 | 10.21, 8.90, 9.01 | 0.84 | 1.3: missed |
| On eight | 1.88, 1.64, 1.70 | 2.22, 2.08, 2.00 | 0.82 | 1: missed |
| An export over HTTP, on eight | 3.22, 2.84, 2.62 | 2.77, 2.62, 2.35 | 1.08 | 0.8: met |

## Heals

`heal -nodes 48 -agents 1000 -cores 0.125 -minutes 1.5 -fill 3000 -orphans 0.04 -rate 0`, on a busy machine, with one figure for each run. Only the first two rows ran alternately, and the others had a profiler on.

| | CPU for a node, s | Agreed, s | Times its own work |
| --- | --- | --- | --- |
| 1a5a7f9 | 1.7, 1.6, 1.4 | 17.6, 13.8, 12.2 | 1.83, 1.43, 1.28 |
| With all the above | 2.9, 2.9, 2.5 | 26.2, 24.1, 21.0 | 1.86, 1.89, 1.85 |
| And no file packed during a heal (kept) | 2.6 | 21.8 | 1.83 |
| No file ever packed, as a trial | 2.6 | 24.5 | 1.92 |
| **And only roots pack during a heal** | 2.1, 2.2 | 20.2, 19.6 | 1.59, 1.65 |

I had blamed background packing, which was 16% of the whole run's profile, and was wrong. A larger part was servers packing the new lab's first, plain claims while their pullers waited.
**A heal is still slower than it was, and the aim of 1.3 is missed.** The rest is not explained. A lab that had been stopped and started before its heal took 1.5 s of CPU and 14.0 s, in one run.

## What is left

- **One core.** A claim takes 18 µs, of which unpacking is about 2. With none, a refill would be about as fast as before, so packing cannot give 1.3. The aim had assumed that bytes on a link cost much, and they do not.
- **Eight cores** now wait for the tally, which took 1.5 s of 1.9. A third of that is closing the catalogue's blocks, which need not be on the writer. [That proved not to be the limit](../measurements/the-writer-in-a-refill.md).
- **A scan on one core** still pays for unpacking, about 2 µs a claim. Cold reads were not timed again.
- **At rest** the mix takes 303 bytes of log and 127 of index, against an aim of 400. Only [parents as distances](sealed-segments.md) would close that. A code could then no longer be copied to a peer, so it was not built.
- Publishers and keepers in a large lab still store a few claims plain, and pack them later: about three of each hundred on 100 nodes.

Topic: The store
