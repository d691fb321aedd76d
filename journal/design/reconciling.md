# Reconciling sets of ids

## The problem

The tree that spreads claims loses some whenever a link breaks, so agreement rests on two nodes finding how their sets
differ. Each holds up to 200 million ids (8 GB of them), and compares with some peer every few seconds. Nearly always the
difference is nothing, or the last moments. After a 10-minute split it is 800,000 recent ids; for a new node, everything.
Backdated imports make scattered differences. Any enrolled agent can choose ids by the thousand, and any peer can lie.

## Ruled out by early prototypes

These figures come from throwaway prototypes, on 10 million ids in memory, and were not repeated here.

| Option | What the prototype showed | Why not |
| --- | --- | --- |
| A sequence number for each writer | | A restored disk reuses numbers, and forks. |
| Bloom filters | 250 MB at a first meeting | Follows the set, not the difference. |
| XOR or additive range fingerprints | 128 ids that XOR to zero, found in 0.7 ms | An insider can hide a difference for good. |
| Negentropy (go-nostr) | 6.6 kB and 3 round trips for 10 recent; 1.0 MB for 1,000 scattered | Additive fingerprints. The library allocated 853 MB for an 8-byte message, and panicked on a long varint. |
| A 16-way SHA-256 tree, with full hashes and whole leaves | 8.6 kB and 6 round trips for 10 recent; 1.4 MB for 1,000 scattered; 17 MB for 400,000 recent | Sound. It is what we refined. |

## The two that were built

**The range tree** (f409204) is described in docs/internals/protocol.md. It differs from the prototype in four ways: 8-byte
prints under a salt for each pull, in place of 32-byte hashes; splitting inside a leaf; sending our prints so that the peer
lists only what we lack; and skipping digits that all of a span's ids share. That took 10 recent differences from the prototype's
8.6 kB to 1.3 kB, and 1,000 scattered from 1.4 MB to 0.52 MB, on twice the ids. The four were not measured apart.

**A keyed rateless IBLT** (c3c6b98; last held by dae576d, in `internal/reconcile/riblt`) has 49-byte cells. It can run in two ways:

- *kept*: one lasting key for the lab, and 262,144 cells (14.7 MB) updated at every claim;
- *fresh*: a new key for each exchange, and so a pass over the whole set on both sides.

The puller asks for one cell, then 1.4 times the gap between the set sizes, then a quarter more each round. All the
differences below are one-sided, so that guess is as good as it can be, which flatters the IBLT's round trips.

Ids were in memory, spaced as at 1,333 a second. Times cover both sides, and are the range of three runs, with the designs
taking turns, on a shared 32-core EPYC at a load of 2 to 11. Every result was checked against the true difference. At dae576d:
`go test ./internal/reconcile -run '^$' -bench 'BenchmarkPull$|Sketch' -cpu 2 -benchtime 300ms -ids N`.

| Difference | Ids | Tree: bytes / round trips / ms | Kept IBLT: bytes / round trips / ms |
| --- | --- | --- | --- |
| none | 200,000 | 21 / 1 / 0.003 | 65 / 1 / under 0.001 |
| none | 20 million | 21 / 1 / 0.002 | 65 / 1 / under 0.001 |
| 10 recent | 200,000 | 1.1 kB / 5 / 0.04-0.05 | 1.1 kB / 3 / 0.01 |
| 10 recent | 20 million | 1.3 kB / 6 / 0.04-0.06 | 0.7 kB / 2 / 0.01 |
| 1,000 recent | 200,000 | 34 kB / 5 / 0.19-0.24 | 69 kB / 2 / 0.61-0.75 |
| 1,000 recent | 20 million | 35 kB / 6 / 0.17-0.26 | 69 kB / 2 / 0.62-0.79 |
| 100,000 recent | 200,000 | 3.4 MB / 6 / 20-22 | 6.9 MB / 2 / 170-212 |
| 100,000 recent | 20 million | 3.4 MB / 9 / 10-12 | 6.9 MB / 2 / 120-163 |
| 1 scattered | 200,000 | 0.85 kB / 6 / 0.06-0.08 | 65 / 1 / under 0.001 |
| 1 scattered | 20 million | 1.1 kB / 7 / 0.06-0.08 | 65 / 1 / under 0.001 |
| 1,000 scattered | 200,000 | 248 kB / 8 / 27-29 | 69 kB / 2 / 0.66-0.84 |
| 1,000 scattered | 20 million | 519 kB / 12 / 45-55 | 69 kB / 2 / 0.66-0.79 |
| 100,000 scattered | 200,000 | 4.2 MB / 18 / 82-98 | 6.9 MB / 2 / 232-336 |
| 100,000 scattered | 20 million | 25 MB / 339 / 2,230-2,690 | 6.9 MB / 2 / 129-171 |

| Standing cost | Tree | Kept IBLT | Fresh IBLT |
| --- | --- | --- | --- |
| Each new claim, µs | 0.8 in batches of 200, the set's own insert included (one run) | 2.4-3.4 | 0 |
| Each exchange, on each side, 200,000 ids | 0 | 0 | 81-88 ms for 32 cells; 0.64-0.69 s for all |
| The same, 20 million ids | 0 | 0 | 7.5-8.2 s for 32 cells; 49-57 s for all |

## Why the tree

The IBLT wins where it was expected to: on sparse scattered differences it needs a seventh of the bytes and about a
seventieth of the time. It still loses, because neither way of keying it will do.

- A kept sketch needs a key that every node knows, and so every insider. Cells are linear, so Gaussian elimination found
  152 ids that make two different sets decode as equal, in under 10 ms (dae576d). That breaks convergence, silently and for good.
  A kept sketch for each pair of nodes would cost 3 µs a claim for each peer, and that peer would still know its key.
- A fresh key is safe, but costs 8 s a side at 20 million ids even when nothing differs.

On the differences that a heal makes, the tree also needs half the bytes and a tenth of the time. It yields ids in order and
in bounded pieces, so fetching starts at once with parents first; the IBLT yields most of them at the end, in no order, and
nothing at all past its size. And the tree gives the digest, whole or up to a time, which we need anyway.

A hybrid, with a fresh IBLT inside each span that differs, was not built. It would read every id of those spans, and reading
is already what the tree's time goes on.

## What the tree is bad at

- **Many sparse differences.** 100,000 among 20 million take 339 round trips, because each costs the peer about one leaf
  and one request may cause only so much reading. At 80 ms that would be 27 s. On the Pebble index it took 9 to 11 s
  (`BenchmarkPullOnDisk`, 9c990bc), against 21 to 35 ms for as many recent ones. On the flat index (ba9d71c), on a far busier
  machine, those were 13 to 15 s and 13 to 28 ms.
- **A lone scattered claim** costs 1.1 kB to find, more than a typical claim costs to send.
- **Backdated claims** each rehash a leaf: 38 µs alone, 19 in batches of 200, and 8 in batches of 20,000, on 2 million ids (one run).
- **Two-sided differences** take a pull each way. One-way pulls keep the answerer stateless, which seemed worth more.

A flood into one microsecond is no worse than steady traffic: with 2 million such ids, one difference cost 1.0 kB and 6 round trips.

## Wrong guesses

- We took the IBLT's 2.9 µs a claim for a slow XOR call. Inlining it (53e0cc7) gained about a tenth. We did not profile
  further; each id visits some 24 cells spread over 14.7 MB, with a square root before each.
- The IBLT's "1.35 cells a difference" sounds tight, but a cell must hold a whole id and a check. That is 69 bytes a
  difference, where a sorted list with clock deltas needs 34.

Topic: Repair and readiness
