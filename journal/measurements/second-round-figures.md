# What the second round's speed work came to

## The problem

The aim was a claim for half of what batched JetStream spends, and 0.45 of 9f18561. Our budget on 100 nodes was 17 µs: signatures 2.5, the store 3.5,
the mesh 3.5, publishing 6 and the rest 1. [The next entry](third-round-figures.md#the-figures-of-020) has the last runs: 0.53 to 0.58 of 9f18561, and 0.70 to 0.77 of JetStream.

## Where it goes

`perf`, kernel included, on 100 nodes and a busy Zen 5, shortly before 43796be. µs a claim a node, of 22.1 in all.

| Part | µs | Tried in |
| --- | --- | --- |
| Publishing over HTTP, of which the flush is 1.0 | 5.5 | [cheap-publish.md](../design/cheap-publish.md) |
| Taking claims from children and holding second copies, of which the flush is 0.7 | 2.8 | [second-copy-cost.md](../design/second-copy-cost.md) |
| Waves: signatures | 2.5 | [vector-verifier.md](../design/vector-verifier.md) |
| Waves: decoding, lookups, the tally and the log | 5.0 | [cheap-ingest.md](../design/cheap-ingest.md), [reading-ahead.md](../design/reading-ahead.md) |
| Waves: sockets, TLS and the protocol | 1.9 | [wave-length.md](../design/wave-length.md) |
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

## The headline figures of 89595a9

The manual gave these until the doors for old claims were rebuilt. They are from a quiet 32-core Zen 5.

### Beside other systems

100 nodes at 1,333 claims a second for a minute, in turn.

    go -C bench/peers run . --nodes 100 --rounds 3 --seed 9100 --before $OLD

| | CPU a claim a node, µs | echomem's share of that | Aim | Worst node's p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- | --- |
| **echomem** | **29.8, 29.5, 27.7** | | | **188, 190, 190** | 16, 18, 18 |
| NATS JetStream, fetching every 150 ms | 38.8, 38.4, 39.4 | 0.70-0.77 | 0.5: **missed** | 3,211, 2,851, 2,720 | |
| Lean gossipsub | 162, 150, 152 | 0.18-0.20 | 0.125: **missed** | 2,949, 2,425, 1,901 | |
| 9f18561 | 51.9, 51.7, 52.1 | 0.53-0.58 | 0.45: **missed** | 598, 373, 348 | 195, 122, 94 |
| f35ad99, the first working commit (one run) | 101 | 0.29 | | 2,916 | 844 |
| echomem without its vector verifier (one run) | 38.1 | | | 193 | 22 |
| JetStream with it (`--lend-verifier`, one run) | 28.1 | | | 3,572 | |

The aims for delay, 250 ms and 25 ms, are met in those runs. In a fourth, at 5bd3804 and with a slower host, echomem took 34.5 µs, which was 0.72 of JetStream and 0.56 of
9f18561. Its worst p99 was 199 ms, and its p99 to a 201 **missed**, at 31 ms.

The other systems carry the same payloads, verify each signature and write to Pebble. They take no
HTTP, never fsync, and keep no counts. Both fall seconds behind in a burst. [journal/measuring.md](measuring.md) says how they are tuned.

On Zen 3, which has no AVX-512, with seeds 9300 to 9302: echomem took 32.3, 31.8 and 31.8 µs, 9f18561 took 59.7, 49.9 and 49.3, and JetStream 44.0 and 37.3 (its
third run failed). echomem's worst p99 was 195, 201 and 291 ms, and its p99 to a 201 was 29, 36 and 119 ms, so both aims for delay are **missed** in at least one run.

A signature in a batch of 200 costs 1.6 to 2.1 µs with AVX-512 IFMA. On Zen 3 it costs 6.2 to 6.6 with AVX2, and 14 to 15 with the library (`go test ./claim/sig -bench Batch`).

### On real machines

800 nodes and 4,000 agents on 100 virtual machines of 8 EPYC cores, at 1,333 claims a second with bursts, retractions and a policy of expiry. One run, with delays
from the feeds of 64 nodes. Traffic went through tunnels that use the machines' own cores, with packets of up to 60,000 bytes. Speeds differ between such machines by up to twice.

    echomem cluster init --dir lab --nodes 800 --hosts H1,H2,... --api-on-hosts     # then serve each on its host
    go run ./test/cmd/labcheck -cluster lab/cluster.json -seed 7001 -feeds 64

Machines were killed, frozen, cut off, wiped and lost power. Of 1.1 million claims no 201 was lost, no answer was wrong, and all 800 stores were sound.

| Condition | Measured | Aim |
| --- | --- | --- |
| Steady for a minute: the worst node's p99 to counted | 246 ms | 250: met |
| The 10 s after a tenth are killed, frozen or cut off, the root among them: p99 among the rest | 232, 290 and 420 ms, and no read refused | 600: met |
| After a split of 10 minutes | The median machine had caught up in 14 s, and the slowest in 38. Digests were equal only after 80 s, because three nodes differed by 90 old claims until their next collection. | 20 s: **missed** |
| 200 nodes at 13,333 claims a second for two minutes (16 feeds): the worst node's p99 | 224 ms, and none refused | 500: met |

[journal/real-machines.md](real-machines.md) has the method in full.

Topic: Measuring speed
