# Reads at 46 million claims

We grew one node with `bench/store`, and timed each feature beside 1a5a7f9. The aim was 200 million. The machine's load average was 200 to 800, and filling stopped at 46 million for want of time.
All figures are single runs on four of its cores, so only large differences mean anything. No limit was set on memory.

| | 2 million | 20 million | 46 million | 1a5a7f9 at 20 million |
| --- | --- | --- | --- | --- |
| Bytes a small claim: index, log | 111, 188 (not yet packed) | 117, 145 | 122, 127 | 169, 180 |
| Private memory, MiB | 201 while filling | 223 while filling | 239 while serving | 240 while filling |
| Open after a kill, with an empty page cache, s | 0.6 | 0.7 to 1.9 | 0.9 | 0.7 to 3.9 |
| A cut of 2.6 million, four nodes and the usual load on four cores | | 36 s; p99 delay 1.4 s | Not run | 49 s; 5.7 s |
| Publish, read a claim, explain: HTTP, ms | | 2.3, 0.3, 0.6 | 1.1, 0.3, 0.9 | 4.3, 0.3, 1.3 |

Every answer was right. Two kinds of read stood out, since they grow with the store.

## Lists by count

A page of `min_count=N` comes by birth, but its list is by seq. A sparse list was sorted whole for each page, which read up to 65,000 heads. A longer one was picked out of all births.

| Option | Verdict |
| --- | --- |
| Keep the greatest clock so far with each block of the catalogue | No. A refill mixes new claims with old ones, and every bound would then be the present. |
| Rewrite a finding's entries when a drop raises its birth | No. It must agree with how a drop restates sums, and a mistake would leave a finding out. |
| **Put a rough birth in each entry, and distrust it up to the last finding that a drop has reborn** | Chosen. A later claim can only lower a birth, so the entry stays a bound. A page reads births by falling bound, until its own are sure. |

| First page, warm, ms | Before | With bounds | And lists of up to 524,000 are sorted, if sparse enough |
| --- | --- | --- | --- |
| `min_count=5`, 20 million | 176 | 16 | |
| `min_count=20`, 20 million | 30 | 7 | |
| `min_count=8`, 46 million | | 528 | 28 |
| `min_count=5` with a verdict, 46 million | | 389 | 63 |

A deep page still reads the births of all that came before it, and `min_cited` has no bounds.

## Searches

The catalogue is compressed, so a block that passes its filter in vain costs about 38 µs, where it cost 11. A block also holds more subjects than it did, and its filter was over half full.
A plain catalogue would cost 15 bytes a claim. Larger filters cost about 4 (6.5 against 2.3, on `load`'s claims), and now keep runs of five bytes apart from shorter ones.

| Warm, at 20 million, ms | 1a5a7f9 | One filter of 16 Kibit | 16 for long runs and 8 for short | **32 and 8** |
| --- | --- | --- | --- | --- |
| Seven hex digits of one subject | 7 to 12 | 55 | 22 to 47 | 12 |
| Ten digits of a hash | 23 to 47 | 112 | 36 to 66 | 33 |
| Two absent letters | 86 to 132 | 346 | 2 to 7 | 4 |
| An absent word | 4 to 11 | 9 | 3 to 6 | 4 |

The second column ran beside background packing, which overstates it.

More bits meant more scans, and `TestTheFirstSearchAfterAStartReadsFewBlocks` failed with 155 reads. A search now tries first the bits that ruled out most in its last round.
That alone gave 74 to 158 reads, since it kept trying untried bits of short runs. With a worse first guess for those, it takes 62 to 91.

Making the filters took 0.26 µs a claim, a tenth of the tally's serial step. Without a call for each bit it takes 0.09, and four goroutines now do that. These are from profiles of four rebuilds each, whose rates were too noisy to show a gain.
Compressing a block, 0.3 µs, is still in that step.

## Still over a quarter slower than 1a5a7f9

At 20 million, in ms. We know the cause of the first three.

| | 1a5a7f9 | Now | Why |
| --- | --- | --- | --- |
| A claim, warm | 0.02 | 0.04 to 0.05 | It is unpacked |
| `sort=count`, warm | 3 to 5 | 6 to 8, and 27 once a witness has resolved something | It now checks what each finding's citations rest on |
| Seven hex digits, cold | 23 to 31 | 42 | Blocks are expanded |
| A subject's first page, cold | 0.4 to 0.5 | 0.3 to 0.9 | |
| `since`, warm | 26 to 42 | 34 to 69 | |

Topic: The store
