# The budget of a claim

The aim was 0.65 of 4fc47e43's CPU for a claim, live on 100 nodes and in a refill, and a refill twice as fast on eight cores. **All three are missed. A live claim costs 1.04 to 1.15 times what it did, and a refill on one core about an eighth more.**
Only [the wait for a 201](../design/one-flush-for-a-201.md) fell. This entry has the profiles, the floor, and the price of what is left.

## Where it ended

`bench/peers --nodes 100 --duration 15s --text mix --preload 60000`, with its bursts, on tmpfs and 32 EPYC cores that ran nothing else. Three runs of each, in turn, and no claim was missing.
The manual's figures have five times the preload. No run was made with the other verifier.

| | 4fc47e43 | 10f6710f | JetStream with our verifier |
| --- | --- | --- | --- |
| CPU a claim a node in all, µs | 43.9, 46.2, 47.0 | 50.4, 52.5, 48.8 | 55.7, 30.5, 29.6 |
| During the traffic | 39.5, 41.2, 41.7 | 45.1, 46.7, 43.6 | 44.2, 25.4, 24.3 |
| Worst node's p99, ms | 93, 104, 105 | 100, 213, 106 | 14,287, 2,195, 2,294 |
| Median 201, ms | 4.2, 4.2, 4.6 | 5.2, 5.4, 4.8 | |
| Disk, bytes a claim | 529, 512, 524 | 534, 530, 545 | 505, 505, 504 |

That build has new indexes and new rules of the mesh too, and the rise was not traced to any one. The rest of this entry is of earlier builds.

## Where it goes

µs a claim, by `perf` with the kernel, one run each, on a busy Zen 5 virtual machine with AVX-512. The stores were on tmpfs, and the text was `--text mix`.
The machine could not run 100 nodes. So the first column has 40 nodes at 533 claims a second, where each publishes 13 a second and sees as many waves as one of 100. Whatever is paid by the second weighs 2.5 times as much there.
The second has the cheapest 20 of 24 nodes at 1,333 a second, in batches of four.

| | 40 nodes | 24 nodes | Refill on one core, 4fc47e43 | Now | Floor |
| --- | --- | --- | --- | --- | --- |
| Signatures | 3.8 | 2.3 | 1.8 | 2.1 | 2.0 live, 1.2 in bulk |
| Unpacking | 3.0 | 2.7 | 1.4 | 1.9 | 1.1 |
| Hashing and decoding | 1.9 | 1.7 | 1.2 | 1.3 | 1.0 |
| The log | 2.7 | 1.6 | 0.5 | 0.6 | 0.3 |
| Index: lookups and reading ahead | 2.1 | 1.8 | 1.4 | 1.9 | |
| Index: the tally | 2.8 | 2.3 | 1.5 | 2.0 | |
| Index: plans, the ledger and snapshots | 3.5 | 1.6 | 0.6 | 0.7 | |
| Index: commits, merges and the range tree | 0.8 | 2.3 | 1.2 | 1.6 | |
| Flushes, with the note and the arrivals | 2.4 | 0.8 | | | |
| Packing, and in 24 nodes a first dictionary | 2.4 | 4.7 | | | |
| HTTP, JSON and signing | 8.2 | 7.0 | | 0.1 | |
| The feed | 2.7 | 1.4 | | | |
| Sockets and TLS | 8.7 | 2.9 | 0.4 | 0.7 | 0.06 |
| The protocol, and the gate for bulk work | 9.8 | 4.1 | 0.4 | 1.1 | |
| The scheduler | 5.2 | 2.3 | 0.2 | 0.5 | |
| The collector | 1.4 | 2.2 | 0.2 | 0.5 | |
| Huge pages and the rest | 1.1 | 1.0 | 0.7 | 0.6 | |
| **All** | **62.4** | **42.8** | **11.4** | **15.5** | **4.5 live, 3.6 in bulk** |
| Of that, in the kernel; allocating | 14.2; 4.1 | 8.2; 2.9 | 1.7; 0.4 | 2.4; 0.5 | |

The floors are earlier timings of each step alone, with warm caches. Without AVX-512 they sum to 9.3 and 6.3. An index has no floor of that kind: a prototype with columns, which left out recovery, expiry and parity, took 1.7.
The refills were of 505,000 claims on a core that others wanted. The present build rests there, by design, and so starts each frame with cold caches.

**The floor is not what a live node is near.** Taking 62 µs at 533 claims a second and 41 at 1,333, a node pays about 27 µs for each claim and 19 ms for each second. That is a rough fit, from two machines.
The 19 ms are some 13 publishes and 17 waves, each of which wakes a process whose data has left the caches. No function outside the kernel has over 2.5% of the profile.
To reach 0.65, a node would have to lose 14 µs: all that it pays by the second, or twice its whole index.

## What each change gives

| Change | By itself | Kept |
| --- | --- | --- |
| One flush for a 201 | On a disk, 8 nodes took 162 to 172 µs against 197 to 205. On tmpfs, 100 nodes showed no gain beyond the noise. | Yes, for labs on several machines |
| The gate keeps each thread's `schedstat` open | Its share of a refill went from 0.9 µs to 0.4, in one profile of each. It runs only where a node's share of the machine is under four cores. | Yes |
| Waves of 87 ms in place of 59 | 0.91 to 0.95 of the CPU. The worst p99 goes from 70-76 ms to 97-103. | No: a busy host would always miss 100 ms. |
| Beside that, keepers gather for 4 ms in place of 1 | 0.98 to 1.00. The median 201 goes from 3.6-4.7 ms to 5.9-6.8. | No |
| No gate at all, or no rest for a wait under a tenth of a piece | Nothing: 16.2, 18.7 and 20.4 µs, and 16.6, 19.3 and 19.8, against 16.1, 18.1 and 18.4. | No |

The last three rows are three runs each, in turn, on 32 cores that ran nothing else, with `echomem load --nodes 100 --duration 10s --burst 1 --text mix --reads 0` and a refill of 504,000 claims. The host grew busier from run to run.
There the present build took 42.4, 42.1 and 49.7 µs, and 4fc47e43 took 42.8, 40.0 and 45.2.

These were weighed from the profile, and not built. Each figure is for 100 nodes, and trims have so far given about half of what a profile promised.

| Change | µs | Why not |
| --- | --- | --- |
| A feed's flush writes no note and no arrivals | 0.35 | A third kind of flush |
| No `statfs` for each publish | 0.2 | A disk that another program fills would be seen a second late. |
| Snapshots and views that allocate less | 0.25 | Too small to measure |
| The note without CBOR's reflection | 0.15 | A second encoder for one format |
| Batched passes over the index | Under 3, if they halved it | Lookups already go in batches, with prefetching, and no step of the tally takes over 0.5 µs. |
| One equation for a range's signatures | 0.7 of a refill, or 2.6 without AVX-512 | It needs 16,384 claims at once to gain anything, and it is new cryptography. |

An earlier trial, whose code is lost, gave 0.98 to 1.02 for a short path through the mesh. It gave about 0.9 of a refill's CPU, and no more speed on eight cores, for that equation together with refills by ranges of the log.

## The refill got slower

`catchup -text mix -claims 600000`, in turn, three runs, on a quiet machine. This was before the index gained its lists of similar findings and of methods.

| Thousands of claims a second | 4fc47e43 | Now |
| --- | --- | --- |
| One core | 72, 72, 72 | 63, 64, 66 |
| Eight cores, twice in each run | 264 to 322 | 264 to 315 |

**We guessed wrong twice, and do not know the cause.** The first guess was the gate for bulk work, which the table above clears. The second was the lists that large findings now have, since the tally and the merges grew in the profiles.
But 10f6710f took 16.2, 15.7 and 15.7 µs without those, and 16.4, 15.4 and 16.0 with them. A bisection on a quiet machine is the next step.

Topic: Measuring speed
