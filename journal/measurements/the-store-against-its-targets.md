# The store against its targets

Most of the store's targets had not been timed on the final code. We profiled each slow path beside 1a5a7f9, took what could be had with no change of format, and measured again on new seeds.
**Most are still missed.** This entry says what stops each.

| | Target | Now | |
| --- | --- | --- | --- |
| Bytes a claim, `load` at 5 million | 460 | 422 | Met |
| On the mix | 400 | 438 live; 457 at 5 million | Missed |
| Bytes received for a block's byte, in a refill | 0.45 | 0.37, [earlier](../design/packed-wire.md) | Met |
| Live | 0.45 | 0.51 [earlier](../design/packing-once.md); 0.62 in a starved lab | Missed |
| CPU that packing adds | 3 µs, net | About 2 in a refill; 4.3 live, before what it saves | Not shown live |
| A refill on one core | 1.3 times as fast | 0.96, from 0.84 | Missed |
| On eight | 1 | 0.89 | Missed |
| A restore on eight cores | 300,000 a second | 170,000 | Missed |
| `verify` | No more than ingest | 1.2 times, from 1.7 | Missed |
| Reads | Within a quarter | 10 kinds of 16 cold, and 5 warm | Missed |
| The largest store | 200 million in 1 GiB | 160 million | Missed |

## What changed

Shares are from profiles on a busy Xeon with AVX-512, whose speed moves by a fifth between runs. The last three rows are at 2 million claims, the best of many calls in each of two alternating runs, and include the faster seek.

| Change | By itself |
| --- | --- |
| [The decoder's sequences in assembly](../design/a-decoder-for-one-claim.md), which had been refused | 12 to 19% of unpacking, as timed there |
| `verify` tests a page's checksum once, and not at each look-up | 5.2 µs a claim became 0.7 |
| It unpacks a batch's rows together, and keeps 8,192 | 6.4 became 3.1 |
| It reads the log in runs, and reuses its decoder | 7.9 became 4.0, with the assembly |
| It walks a finding's claims once, and not twice | 1.2 less |
| A seek passes entries of varying length in its tight loop | Seeks fell from 15% of `verify` to 12% |
| The catalogue's last shelf is expanded once. It has no filters, so every search expanded up to 31 blocks. | An absent word: 1.5 to 1.8 ms became 0.7 to 0.9 |
| `since` unpacks rows in runs | A minute: 56 ms became 29 to 32 |
| A reader of one claim borrows the memory for its frame | 58 to 62 µs became 48 to 49 |

We first had `verify` check each whole file and then trust its pages. That would pass a page whose own checksum was written wrong, which a node cannot read. So it keeps a bit for each page.

## Refill, `verify` and restore

`bench/upkeep/run.sh`, with 505,000 claims of the mix on tmpfs, on a quiet EPYC without AVX-512. The builds ran in turn.

| | 1a5a7f9 | Now |
| --- | --- | --- |
| A refill on one core, s | 7.61, 7.89, 8.53 | 7.53, 8.25, 10.60 |
| On eight, s | 1.51, 1.74, 1.80 | 1.84, 2.06, 1.96 |
| Its CPU, µs a claim | 18.7, 21.3, 21.7 | 21.6, 24.5, 23.1 |
| `verify` on eight, µs a claim | 47.7, 44.0, 48.0 | 27.0, 27.8, 28.7 |
| A restore on eight, s | | 4.87, 5.05, 4.99 |
| Its CPU on the node, µs a claim | | 26.8, 28.8, 28.5 |

**One core.** These are µs a claim in one profile each on the Xeon, before the changes.

| | Signatures | Hashing and decoding | Unpacking | Reading ahead | The tally | Commits | The link | The log | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1a5a7f9 | 5.3 | 2.2 | | 0.8 | 1.7 | 1.8 | 1.1 | 0.5 | 15.7 |
| Now | 4.5 | 2.2 | 2.5 | 1.5 | 2.5 | 2.1 | 0.6 | 0.6 | 19.6 |

The target is 12.1. Signatures and hashes, which are in assembly, and decoding take 6.7 of that. With unpacking at its floor of 0.5, the index and the mesh would have 4.9, where they take 10.4 and 1a5a7f9's took 8.2.
So no codec can meet it: the index would have to cost less than half. Packing saves 0.5 µs on a loopback link, so it adds about 2 net, and the smaller index adds 1.8.

**Eight cores** keep six busy in both builds, so the gap follows the CPU, of which we take 8% more. [Four ways to relieve the writer gained nothing](the-writer-in-a-refill.md). The 0.93 there and the 0.89 here differ by less than the runs do.

**A restore** first waited 2 s for a second copy of its records, since this one ran into a lone node whose restored peers were down. The rest is 170,000 claims a second, and the whole 100,000.
An earlier 230,000, by another method, was not reproduced. A restore goes through the same writer as a refill, which reaches 260,000, so 300,000 is beyond it for now.
It keeps only five cores busy. By reading, the pipeline drains and flushes after each request of 48 MiB, and each claim is decoded twice. Requests in parallel would have to keep parents first, and were not built.

**`verify`**, of 24.6 µs on the Xeon: cards 6.3, signatures 3.5, rows 3.1, the log and unpacking 2.6, ids 1.5, hashing and decoding 1.4, and other look-ups the rest.
Checking a finding's cards searches every run of two tables, where ingest only appends. One sweep of each table, held against a sum of hashes, would save most of the 6.3 and just meet the target.
It would no longer check cards by the path that readers take, filters and all, and was not built.

## Bytes

| A claim | Log | Index | All |
| --- | --- | --- | --- |
| `bench/anatomy -fill 5000000 -rest 420s` | 295 | 127 | 422 |
| The same with `-text mix` | 329 | 128 | 457 |
| A live lab with 505,000 of the mix | 317 | 120 | 438 |
| 1a5a7f9's | 956 | 176 | 1,132 |

A signature is 64 bytes, parents' hashes about 43 and an id in the index 36, and none of that compresses. [Parents as distances](../design/sealed-segments.md) would save 41, but a frame could then not be copied to a peer.
[Shorter ids](../design/an-index-of-119-bytes.md) would save 18, and make a refill's source hash its whole log. The first would just bring the live lab to 400. The larger store needs both.

On a live link, packed blocks are 0.33 of a block's bytes and keys 0.07, which leaves 0.05 for keepers' copies, the way up and duplicates. Twelve nodes on four busy cores, half a second behind, received 0.62 in one run.
On 100 live nodes, a profile gave unpacking 4.3 µs before the assembly, since each wave finds the dictionary cold. What packing saves there was not measured apart.

## Reads at 5 million

`bench/store -millions 5 -samples 300`, on the EPYC's disk, with the log packed. These are medians of three runs in ms. Most runs are one call, and they differ by up to two times.

| | Cold: 1a5a7f9 | Now | Warm: 1a5a7f9 | Now |
| --- | --- | --- | --- | --- |
| A start | 500 | 340 | | |
| A claim | 1.0 | 1.0 | 0.025 | **0.050** |
| A subject | 0.67 | **1.1** | 0.037 | **0.070** |
| `min_count=2` | 32 | 26 | 1.6 | **3.9** |
| `min_count=5` | 761 | 110 | 166 | 8.7 |
| `min_count=20` | 150 | 150 | 4.7 | **7.0** |
| An absent word | 244 | 35 | 2.3 | 1.6 |
| Two absent letters; three | 178; 179 | 10; 11 | 24; 20 | 1.7; 1.7 |
| A rare word | 18 | **43** | 4.1 | **5.8** |
| A common word | 5.6 | **11** | 1.4 | **2.9** |
| The start of a hash | 53 | **80** | 9.3 | **12** |
| `sort=count` | 172 | **289** | 13 | **17** |
| The same with a word | 186 | **275** | 14 | **29** |
| `since` a minute | 35 | 40 | 29 | 34 |
| `since` an hour | 56 | 52 | 29 | **50** |
| An absent verdict | 0.9 | 0.5 | 0.022 | **0.028** |

In the profiles, a claim costs a whole frame's read, checksum and outline, for up to 64 claims. A search expands each block that passes its filter, and a row has to be unpacked. Those are the price of the bytes.
A cold search also reads stored filters, which 1a5a7f9 had built in memory during its first search. Why a cold subject and `sort=count` are slower was not traced.

## 160 million claims

`bench/size/run.sh`, once, with twelve cores for the store. The fill was stopped by its allowance of time, with 38 GiB used and 38 free. Its last step, each feature through each interface, was cut off. No cut was run.

| Millions | 10 | 20 | 50 | 100 | 160 |
| --- | --- | --- | --- | --- | --- |
| µs in `Ingest` | 3.7 | 3.7 | 3.2 | 3.4 | 3.3 |
| µs of CPU, with packing | 24 | 30 | 27 | 28 | 28 |
| Bytes of index; of log | 123; 168 | 123; 146 | 124; 135 | 124; 130 | 124; 130 |
| Peak private MiB | 253 | 239 | 299 | 452 | 575 |

Ingest does not slow down. Memory grows by 2.4 MiB a million, so 200 million would need about 670. The store opened in 4.4 s after a kill, and 300 counts and 13,188 findings equalled a plain walk.

| ms | A claim | A subject | `min_count=5` | An absent word | A rare one | The start of a hash | `sort=count` | `since` a minute |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold | 0.4 | 2.4 | 267 | 58 | 371 | 955 | 576 | 26 |
| Warm | 0.03 | 0.09 | 95 | 17 | 75 | 158 | 30 | 16 |

**In 1 GiB it runs, but only just.** With two cores, 3,000 IOPS and an empty cache, the node was ready in 6.4 s, or 11.2 after a kill. In four phases of 15 s, with the usual load and 50 reads a second, the disk was always at its limit.
Waves took 60 to 920 ms at the median, and 1.3 to 1.6 s at p99. It took in 1,245 to 1,280 claims a second of 1,333, a phase's last wait included. A claim was read in 3 to 27 ms, and a subject in 24 to 82.
Private memory was 437 to 592 MiB and still rising, which leaves little cache for an index of 20 GB. Whether it settles after more than 30 s is not known.

Topic: The store
