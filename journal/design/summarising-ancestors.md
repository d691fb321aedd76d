# Summarising ancestors

## The problem

A count is the distinct origins beneath a claim. Every node works it out for every claim, so it must cost next to
nothing at ingest. It must also be exact: the lab escalates on 2 against 1. Walking the ancestors is exact, but a
rolling summary or a long chain makes each walk as large as the store.

## Options

These figures are from early prototypes, on 2 million claims with 4,000 origins: ingest ns / bytes a claim.

| Option | Mixed | Rolling summary | Random merges | Why not |
| --- | --- | --- | --- | --- |
| Walk | 10,400 / 0 | 479,000 / 0 | 7,900,000 / 0 | Unbounded work. |
| HyperLogLog | 3,600 / 44 | 26,200 / 33 | 8,500 / 47 | Over-counted 27 to 49% of claims on the last two shapes. |
| Bottom-64 sketch | 450 / 21 | 520 / 8 | 350 / 11 | Wrong either way from 64 up. |
| Roaring set of roots | 990 / 37 | 28,700 / 13,318 | 13,800 / 2,160 | Quadratic space. |
| Hash-consed trie of roots | 1,900 / 53 | 1,400 / 110 | 29,700 / 850 | Sharing fails once sets interleave. |
| Origin sets and anchors | 320 / 22 | 210 / 25 | 170 / 18 | Chosen. |

The sketches break the third promise, and the sets of roots grow with the store. Origins do not: there are 5,000,
so a set of them is at most 625 bytes, whatever lies beneath.

## What was built (a4103d9), and measured (d6ab811)

`go test ./internal/lineage -bench Count`: 2 million claims in memory, one run on a busy 32-core EPYC, so read the
orders of magnitude. Summarising includes the benchmark's own building of the graph. Bytes are beyond the 10 that
each claim's row spends on its two references. The last three columns are for one of the newest claims.

| Shape | Summarise | Bytes a claim | Count from the set | Roots by sweep | Plain walk |
| --- | --- | --- | --- | --- | --- |
| Diamonds on one root | 0.5 µs | 0 | 40 ns | 0.3 µs | 538 ms |
| Mixed | 0.6 µs | 13 | 0.5 µs | 1.4 µs | 3.2 µs |
| Rolling summary | 0.2 µs | 2.8 | 0.4 µs | 11 ms | 999 ms |
| Random merges | 3.6 µs | 234 | 0.7 µs | 22 ms | 25 ms |

Through the store (`go test ./internal/store -bench ReadChain`, same conditions), reading the root of a chain took
8.6 µs, its first relay 14.4 and the tip, 100,000 relays up, 8.9. That spread is the machine's noise.

Choices made on the way:

- **Sets hold enrolments, not names.** A revocation covers enrolments, and a name can be enrolled again afterwards.
  Sets of names would have to be rewritten on revocation; sets of enrolments never change. Counting masks out the few
  that are revoked or share a name, and counts the rest as bits.
- **A set of one and a root anchor live in the reference itself.** Observations and relays, most of the traffic,
  then write no record at all.
- **A relay keeps its whole chain's effect**: source, hops, confidence and a mask of dropped evidence, in about 5
  bytes. Otherwise the count would be instant and the body would need the walk.
- **A finding's changes link back.** `watch` must tell a crossing once, across reconnects and revocations, so it needs
  a finding as it stood at an earlier claim. Since sets never change, a change is just two references.

## Wrong guesses

- We took the prototype's 18 bytes a claim on random merges as general. When 80% of claims merge two large, slightly
  different sets, nearly each writes a new bitmap: 234 bytes a claim here, and at worst about 630. That is still
  bounded, and less than the claim itself, but such a store would miss the 120 bytes of index a claim.
- We expected anchors to beat the walk everywhere. On random merges nearly every claim is its own anchor, and the sweep
  is no faster than the walk. Counts do not use it; `/roots` and `/compare` do, and that is why they have a deadline.
  The prototype's checkpoint bitmaps (0.7 s down to 17 ms at 200 million claims) are the next step, and are not built.

Topic: Counting
