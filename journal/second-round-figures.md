# What the second round's speed work came to

## The problem

The aim was a claim for half of what batched JetStream spends, and 0.45 of 9f18561. Our budget on 100 nodes was 17 µs: signatures 2.5, the store 3.5,
the mesh 3.5, publishing 6 and the rest 1. [docs/performance.md](../docs/performance.md) has the last runs: 0.53 to 0.58 of 9f18561, and 0.70 to 0.77 of JetStream.

## Where it goes

`perf`, kernel included, on 100 nodes and a busy Zen 5, shortly before 43796be. µs a claim a node, of 22.1 in all.

| Part | µs | Tried in |
| --- | --- | --- |
| Publishing over HTTP, of which the flush is 1.0 | 5.5 | [cheap-publish.md](cheap-publish.md) |
| Taking claims from children and holding second copies, of which the flush is 0.7 | 2.8 | [second-copy-cost.md](second-copy-cost.md) |
| Waves: signatures | 2.5 | [vector-verifier.md](vector-verifier.md) |
| Waves: decoding, lookups, the tally and the log | 5.0 | [cheap-ingest.md](cheap-ingest.md), [reading-ahead.md](reading-ahead.md) |
| Waves: sockets, TLS and the protocol | 1.9 | [wave-length.md](wave-length.md) |
| Checkpoints | 0.9 | |
| The feed | 0.8 | |
| The runtime | 2.1 | |

Nothing stands out. Nearly two fifths is paid once in the lab for each publish, which the other systems hardly pay at all: they take no HTTP and flush nothing.

## Wrong guesses

- **That the verifier would carry most of the way.** It saves 8 to 10 µs of 38 to 41. The same verifier takes JetStream from 39 to 28, level with us. So our lead over
  it is the verifier and nothing else, although we do far more for each claim.
- **That a quiet machine would give better figures.** Runs of 20 s on the busy machine took 21 to 26 µs, and the last runs, of a minute on a quiet one, took 28 to 30. 9f18561 moved
  with them, from 38-47 to 52, so the ratio stayed at about 0.56. We suspect the price of waking an idle virtual processor, and did not test that.
- **That the processor would be the same everywhere.** Half of our measurements came from a Zen 3. See the verifier's page.

## What we would try next

- Confirming all claims at one node, so that flushes and lone signatures come in batches. Its upper bound was 7%.
- Larger tables for the busiest keys on AVX2: 28% fewer steps on paper, for 12 kB a key.
- A lighter HTTP server: at most 5%.

Together those would barely reach 0.45, and each costs simplicity or memory.
