# Reads on a store far larger than memory

## The problem

With 25 million claims in 512 MiB and a disk of 3,000 IOPS, 200 reads a second were enough to stall a node. Rows and notes lie in the order of acceptance, so each finding on a subject cost a head, a row, a note, a place and
a record, all on different pages. A subject took 37 disk reads and `explain` 48. Ingest needs about one for each claim, so the sum was well past the disk, and nothing said who came first.

## Method

    go run ./bench/store -dir D -seed 41 -millions 25 -trusted -samples 0
    go run ./bench/store -dir D -seed 41 -millions 25 -samples 0 -echomem bin/echomem -serve 200,200,2000 -phase 20s -each 400

A real node runs in cgroups, from an empty cache. It gets the archive's next claims through the import call, in a wave each 100 ms, and a wave is timed from when it was due until it is flushed. Reads come at random times over HTTP:
six in ten for a claim, three for a subject's first 100 findings, one for `explain` with a limit of 20. Each is about a claim of an age at which claims are cited. Every answer must be one that the finding had while the call ran, by a plain walk.

The claims are small, 180 bytes with no evidence. The machine had a load of 30 to 90 from other work on the same disk, so the tails are pessimistic, by how much we do not know. We tuned on this seed, and had no quiet machine for another.

## What was built, and what each part gained

| Change | Gain |
| --- | --- |
| **Cards** (afc93c3). A subject's entry holds the finding's verdict and first step. Each later claim puts its step, or its counts, in a table sorted by a hash of the subject. | With the next three rows: a subject from 37 disk reads (p99 378) to 4.0 (23), and `explain` from 48 (823) to 14 (157). They landed together and were not measured apart. |
| Filters of subjects in both tables, so that a scan skips most of a dozen runs | They also cut short the search for other letter cases. |
| Sets of up to four origins in their reference | No lineage record is written or read for them: 0.12 µs of a claim's CPU, by profile. |
| `explain` quotes its witnesses by seq, and no longer looks each up by id and judges it | Warm: 720 to 980 µs before the new rules for conclusions, 500 to 640 now. |
| **Turns at the disk** (34ebd2b, 5571802) | At 2,000 reads a second, ingest from 851 claims a second to all 1,333. |
| Filters of 14 bits a key, not 10 (5571802) | About 70 disk reads a second fewer, by arithmetic. |
| Reading the newest index ahead at a start (ccc1e01) | The worst wave after a cold start from 2.6 s to 1.4. |

Cards are copies that the writer never reads. A finding that has lost claims to expiry gets one card that voids the rest, and readers then go the old way. `verify` holds them against the rows.

### Other layouts, weighed on paper

| Option | Why not |
| --- | --- |
| Key the heads by subject, and have no cards | No extra write. But every row would need the hash, and a young finding's head could no longer be ruled out of old runs by its number. |
| Cards only for subjects that a sketch has seen before | Saves most of the writes, but a subject whose findings come further apart than the sketch remembers is as slow as ever, and there are more such as the store grows. |
| Cache hot subjects in the reader | The costly reads are spread over 50,000 subjects, and come 18 a second. |
| A parent's row beside its id | Saves 370 of ingest's 1,360 reads a second, for 10 to 25 more bytes a claim. The id is entered before the row exists, on another core. |
| A flag in the card for "no evidence" | It would flatter this benchmark, and do nothing for real observations. |
| Keep old pages out of the cache | The cache turns over in half a minute, and so holds the newest 300,000 claims where it could hold three million. That is perhaps a third of ingest's reads, but the node would have to know its share of memory. It is what we would try next. |

## Who comes first at the disk

We guessed that a bound on reads in flight would do, since a disk serves its queue in order. But a rationed disk is fast until the ration is gone, and a few readers use up a tenth of a second's worth in 30 ms.

| At 2,000 reads a second, one run each | Claims a second | A wave's p50 and p99, ms |
| --- | --- | --- |
| Cards, and no rule (afc93c3) | 851 | 5,394 and 8,586 |
| Eight reads at once, and one while ingest has waited 30 ms (150aa31) | 1,312 | 320 and 540 |
| Or one start each 10 ms while it has (32d757a) | 1,296 | 426 and 971 |
| **Eight at once, at a rate that falls fast while ingest is late and rises slowly** (5571802) | 1,331 | 29 and 147 |

The rule remembers, which the others did not. That has a price: after a stall of the disk, whatever its cause, reads are held to as few as 100 a second and take seconds to recover. In one run that refused a quarter of 200 a second for 15 s, and at 52 million three phases of
four had a p99 near 200 ms. So last of all the rate was made to come back to 250 at once. In the one run since, at 52 million, stalls as long refused nothing and a claim's p99 was 52 and 61; at 2,000 a second a wave's was 298. The tables below are from before that.

## Where it ended

Three alternated runs; each figure is a p99 in ms, from the 20 s after the first 20. All answers were right. The first new run is of 73c11f2, and the rest of ccc1e01.

| At 200 reads a second | Claims a second | A wave | A claim | A subject | `explain` |
| --- | --- | --- | --- | --- | --- |
| The aim | 1,333 | 250 | 15 | 15 | 50 |
| 6bb436f, 25 million in 512 MiB; it refused 44 to 49% of subjects and explanations | 1,291, 1,310, 1,281 | 1,471, 1,264, 1,782 | 331, 316, 347 | 5,403, 5,519, 5,450 | 5,277, 5,403, 5,476 |
| Now | 1,332 | 68, 56, 60 | 119, 27, 21 | 122, 27, 22 | 136, 32, 39 |
| Now, 52 million in 2 GiB; the first run refused 4% | 1,332 | 180, 46, 64 | 242, 29, 27 | 246, 33, 27 | 257, 58, 66 |

| At 2,000 reads a second | Claims a second | A wave | Reads refused |
| --- | --- | --- | --- |
| 6bb436f, 25 million | 1,033, 1,023, 986 | 6,099, 6,145, 6,533 | 68% of claims, 96% of the rest |
| Now | 1,330 to 1,332 | 385, 163, 257 | 84 to 89% |
| Now, 52 million | 1,331 to 1,332 | 236, 153, 221 | 84 to 86% |

**The 15 ms is missed.** The medians are 3 to 4 ms. The node makes 2,300 to 2,500 disk reads a second, and the cgroup rations them by the tenth of a second, so a wave and a long `explain` together use up a ration and
everybody waits for the next. With waves of 12 ms, four phases had 14 to 43 ms for a claim, and a fifth that met a stall had 351. Of ingest's reads a second, 350 are parents' ids, 370 their rows, 300 findings and heads, 190 last steps, and 150 sets and notes.

After a start with an empty cache, waves are up to 1.4 s late at 25 million and 3.2 s at 52, and 11 to 36% of the first 20 s of reads are refused. 6bb436f was not run at 52 million, for want of disk.

## What it cost

Cards added 0.2 to 0.8 µs to a claim's 8.4 to 9.0 (three pairs of runs side by side, 1.5 million claims, no signatures), nearly all in commits and merges. Blocks of 16 entries in young runs (1190d54) took about 0.15 back by profile, since a lookup loads and
checks a whole block; blocks of 8 gained no more. So about 0.3 µs is not paid for.

The index grew from 178 bytes a claim to 202:

| Rows | Ids | Subjects | Catalogue | Places | Findings | Cards | Notes | Lineage | Postings | Heads | Tags |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 52 | 40.5 | 20.5 | 16.6 | 16 | 15.1 | 12.1 | 10.8 | 6.6 | 5.1 | 4 | 2 |

We tried rows of 48 bytes with seqs of 48 bits, and took that back: a test holds that seqs may pass 2^48. Cutting findings' ids to 20 bytes would save 5, and rows with an escape for large values 12. Neither would bring a claim's bytes
to 0.6 of what they were, which with a compressed log needs an index of about 130, so neither was built.

## The reads that the new rules for conclusions had slowed

`BenchmarkReads` with runs and retractions, on a quiet machine, three alternated runs. The new code's runs shared it with another benchmark, which slowed even the feed, whose code is the same, by a fifth.

| | 6bb436f | 73c11f2 |
| --- | --- | --- |
| A watch follows 200,000 hot claims, ms | 138, 138, 159 | 110, 126, 149 |
| And mixed claims | 665, 673, 713 | 857, 879, 1,103 |
| `explain`, mixed, µs | 720, 728, 979 | 497, 526, 635 |
| A subject | 392, 341, 430 | 219, 208, 251 |
| A hot claim, now with `stands` | 18, 19, 20 | 25, 23, 26 |

Run side by side on a busy machine, the mixed watch took 0.94 of the release's time, twice.

- **The watch** scanned the list of retractions at each claim, and built a small finding's dossier twice for it. It now reads ahead, and keeps the last finding in hand (304a459, 73b8c85).
- **A chain** keeps an outline for each anchor: the few findings beneath it in which its origin has retracted, and whether each has a root left (304a459). A chain with runs, or by an origin that has a void or a second key, is still walked.
- **Vast evidence** takes as many passes as before, but each stops at the last claim in doubt and tests a small filter before any table. The first answer went from 63 s to 17 on four busy cores, and is 9 to 11 s on eight quiet ones. Later ones take 1 s.
- **A wrong guess of our own:** a hot finding writes one card's key tens of thousands of times between commits, and a scan stepped over each. It now gallops.
- **`verify`** got a third slower by checking the cards. It now uses all cores (73c11f2): 4.0 to 5.1 s against 14.4 to 16.4 for 700,000 claims on four, and 15.4 to 18.1 against 14.1 to 16.7 on one.

## Again, on a quiet machine

A virtual machine with six EPYC cores ran nothing else, with the same cgroups. Phases were 12 s, and the index was [packed](a-smaller-index.md).

**Much of the miss may have been the busy machine.** With packing alone, a claim or a subject had a p99 of 9 to 11 ms and `explain` 10 to 23, at nearly the same 2,200 to 2,300 disk reads a second. We did not run the unpacked index there, so we cannot say what packing gave.
What was still wrong was the start. These trials are one run each, with seed 9977.

| Change | Gain |
| --- | --- |
| **A read that must wait gives up its processor** (1b28dbd). It asks for what is cached first. Go left the processor idle until its monitor looked, and a quiet node has one. | A claim's p99 from 11.0 to 7.4, and a subject's from 11.7 to 8.3. A wave's did not move. On the busy machine it showed nothing. Its CPU on a cold store was not measured. |
| Warming a million claims before the replay, and not half as many beside the first waves | Almost nothing by itself: waves were still 1.6 to 1.8 s late. We had blamed the queue at the disk. |
| **With that, reading all fences and filters then too, and loading a filter at its first miss, not its fourth** (d6f2472) | The first waves' p99 from 1,630 to 118, and no read refused, where 15% were. About 2,000 small reads had been made behind the first waves. Ready comes 0.6 s later. |
| **Commits of 1.5 MiB while ingest is reading the disk** (d6f2472) | Not measured apart. A replay reads about once a claim, so 4 MiB would be 6 s at 3,000 IOPS. |
| Dropping seven in eight fetched pages from the cache at once, after warming 2.5 million claims | Nothing: 2,210 to 2,400 reads a second. It was what we had meant to try next. Not committed. |
| Warming 1.5 million twice, so that the kernel keeps those pages | A tenth fewer reads in the first 36 s. Not committed, since it rests on one kernel's policy. |
| Telling the kernel that reads are random, with both processors always on | 5 KiB a read, not 6, and as many reads; a claim's p99 was 6 to 7. Not committed: it would slow a cold scan. |

Then a new seed (20311), three runs in turn, of d6f2472 as it was before a rebase. Each figure is a p99 in ms. Every answer was right.

| | Claims a second | A wave | A claim | A subject | `explain` |
| --- | --- | --- | --- | --- | --- |
| The aim | 1,333 | 250 | 15 | 15 | 50 |
| 200 reads a second, the first 12 s after a cold start | 1,332 | 40, 24, 34 | 10.9, 9.8, 10.6 | 11.8, 9.9, 12.7 | 30, 17, 18 |
| The next 12 s | 1,332 | 23, 18, 21 | 8.7, 7.2, 5.5 | 9.7, 8.4, 6.8 | 18, 11, 14 |
| 6bb436f then; it refused 30 to 43% of subjects and explanations | 1,277, 1,286, 1,275 | 1,223, 1,556, 1,047 | 345, 410, 375 | 5,374, 5,305, 5,304 | 5,300, 5,457, 5,186 |
| 2,000 a second, of which 78 to 81% were refused | 1,330 to 1,332 | 114, 130, 128 | | | |
| 6bb436f then | 884, 955, 907 | 5,532, 4,701, 5,128 | | | |

The node still makes 2,000 to 2,200 disk reads a second, so it has little to spare. This disk answers in well under a millisecond until its ration is gone, and a slower one would lengthen every figure. The larger store in 2 GiB was not run again.

After a kill under that load, with the cache emptied, the node was ready in 2.5, 1.3, 3.1, 1.4 and 3.0 s (`-kills 5`). With its index removed and the cache emptied, on two cores with no other limit, it took a publish after 1.9 s.
Two cases can pass 5 s, by arithmetic: a kill in a backlog, whose commits are 32 MiB, and a loss of power on a node whose index had all been cached, and so still had commits of 4 MiB.

## The smallest calls

They had seemed 0.05 to 0.15 ms slower than at 6bb436f. But on a virtual machine one node's median moves from 0.3 to 0.9 ms with how long it has idled. So we called the two nodes in random order, 1,500 times for each call, a millisecond apart.

| µs, now and at 6bb436f | A claim | Status | Compare | Observe |
| --- | --- | --- | --- | --- |
| Median | 735, 709 | 557, 543 | 869, 843 | 1,043, 1,043 |
| The node's CPU | 507, 478 | 432, 420 | 741, 699 | 814, 830 |

So a publish is no slower, and a read is 15 to 30 µs slower, which is still a miss. On that path a call now also enters a histogram and passes the lane's test, and a claim says whether it stands; we did not measure those apart.
A search for an absent word was within 4% in four such trials. The 15% that conclusions add to ingest was not looked at again.

Topic: The store
