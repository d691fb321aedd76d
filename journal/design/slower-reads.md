# The calls that were slower than in the release

## The problem

No read was to be slower than at 9f18561 through any interface. Four were: the first `explain` of a huge finding (258 ms against 60), Python's batch (by 24%), an agent's claims (13%) and
MCP (0.7 ms a call). Looking into MCP showed a fifth that was far worse, and that `bench/features` does not time: an `observe` of a huge finding took 638 ms against 46.

The huge finding is 96,000 claims by 1,965 agents, made by `echomem load --dir D --shape hot --rate 8000 --burst 1 --duration 12s --warmup 0s --batch 10` on one node of 9f18561 with 2,000 agents.
On a busy machine, runs of one build differ by more than these gaps. So both builds ran at once on copies of one store, and took turns call by call.

## MCP's guard on a huge finding

The guard paged through all of a finding's evidence, and the node resolved every claim for it. The [earlier verdict](recalled-facts.md) was that a look-up would need an index, which every claim would pay for.
But `explain`, which the same tool calls, already keeps a digest of each piece in memory.

| Option | Verdict |
| --- | --- |
| Move the guard's rules into the node | No. They are advice to a model, and would be a second set of rules for "the same evidence" there. |
| Filter by the exact URI or hash | No. The guard also matches a URI that ends in a hash, and ignores spaces around one. |
| **Filter by the last 64 bytes, in any letter case** (`like`, d2a70d6) | One rule covers all of those, and its digest fits in the padding of a piece. The guard still judges what comes back. |

It then took 24 ms against the release's 32 (medians of 20 calls, busy machine). The guard stops reading once more pieces cannot change its answer, so a path that thousands of agents share costs one page.

## MCP's fixed cost

The guess was our filter for malformed lines. It did not show in the profile. The collector was a fifth, waking other processors a tenth, and the SDK's check against schemas a tenth.
Median ms and the server's CPU for a search that gives ten findings, 300 calls each on a busy machine:

| | Time | CPU |
| --- | --- | --- |
| 9f18561 | 7.3 | 13.5 |
| Before | 7.6 | 14.0 |
| Answers are not decoded and checked again; the tests check them | 6.1 | 11.3 |
| And `GOGC=400` | 4.7 | 6.5 |
| And two processors | 4.5 | 4.6 |
| **And one** (1a0574e) | 4.5 | 3.6 |

## An agent's claims

Comparing 4,000 names was 12% of the request. A list of their checksums had been tried before, and dropped as no gain. Taking turns call by call showed that it is one. Medians of 2,000 calls, three times:
the release 0.73, 0.75 and 0.69 ms; before 0.81, 0.85 and 0.76; after (799bd92) 0.76, 0.78 and 0.70. A page of 100 was still 11% slower than the release's in one such run, for less CPU. Two fifths of it is reading files.

## Python's batch

The quarter did not reproduce. Taking turns, the client's own CPU was 10% over the release's (49 and 53 ms against 45 and 48), and the whole call 4% slower. Skipping the call for each field that needs no parsing, and not sending empty
lists (82b5c4f), brought the CPU level. A first try, which picked the fields in one pass and parsed them in a second, gained nothing.

## The first `explain`

It must read every observation and derivation of the finding, which the release did not. Of 310 ms of CPU on a busy machine, reading, hashing and decoding the claims was 150, and two maps of their evidence were 95.

- The claims are no longer hashed, since their ids are not needed and the log has checksums, and several goroutines read them. Only evidence that was given twice is traced to its first giver (474eb7c).
- That gave 192 to 249 ms on a quiet machine, far less gain than we expected. Each window of the log had its own memory, so a node's small heap was collected six times in the one call; with the collector off it took a quarter less.
  The readers now reuse their memory, and the digests are in the [hash table](one-of-each.md) (d24ff89).

On a quiet Zen 3, in three alternated runs of three starts each, ms:

| | 9f18561 | d24ff89 |
| --- | --- | --- |
| The first `explain` after a start | 47 to 55, median 50 | 124 to 172, median 133 |
| The next two | 38 to 62 | 26 to 43 |
| MCP's `observe`, the median of 21 | 25, 26, 29 | 19, 20, 20 |

The rest is spread over loading the steps, judging them, reading the log and quoting 1,000 witnesses. To reach the release's time we expect that the digests would have to be in the index. Every claim would pay for that, to spare one call
after each start. We left it.

## Where it ended

`bench/features` on 1.5 million claims and a quiet Zen 3, three alternated runs, ms. Each is the median of 41 calls, or 400 for an agent's claims.

| | 9f18561 | bb8f7ec |
| --- | --- | --- |
| An agent's claims, HTTP | 0.57, 0.60, 0.55 | 0.50, 0.60, 0.56 |
| Publish 1,000, Python | 65, 78, 72 | 71, 73, 78 |
| Observe, MCP | 2.50, 2.88, 2.73 | 2.22, 2.76, 2.46 |
| Findings by subject, MCP | 3.45, 3.92, 3.25 | 2.14, 2.96, 2.50 |
| Findings by count, MCP | 6.93, 8.02, 7.47 | 5.27, 5.61, 5.50 |
| Findings by count, Python | 1.49, 1.58, 1.63 | 1.75, 1.78, 1.74 |
| Derive, Python | 1.24, 1.24, 1.28 | 1.26, 1.40, 1.38 |

The last two are the worst that remain. Python's small calls take up to 0.2 ms longer; we guess at the new headers and fields, and did not test that.

Topic: The store
