# An idle second tree, and what made a claim cheaper instead

## The problem

With [two trees](two-trees.md), a claim on 100 nodes cost 1.04 to 1.11 times what it did at 6bb436f. It had to cost less, and the aim was 0.62. We took the second tree's frames for the cause.

"Quiet" is a virtual machine with 32 EPYC vCPUs and no AVX-512 that ran nothing else. Figures are µs a claim a node from `echomem load --nodes 100 --reads 0`, with bursts, for 15 to 20 s, the builds of a table in turn.
Runs of one build differ by about 1 µs, so smaller gains do not show. A figure in brackets is a new machine's first run, which is always dear.

## The idle second tree (a90265f, reverted in ca6c14b)

It made three changes at once. The second tree's names waited for a heartbeat unless somebody *doubted* the first tree. Each of the root's children had its own turn. And a claim went to one keeper while there was no doubt.

| | CPU | Worst p99, ms |
| --- | --- | --- |
| 6bb436f | (35.9), 31.1, 31.1 | 328, 201, 217 |
| Two trees (174677f) | 33.6, 34.1, 34.4 | 193, 197, 193 |
| All three changes | 30.2, 30.2, 30.7 | 184, 188, 184 |

| On another machine | CPU |
| --- | --- |
| All three | 30.3, 30.3, 32.0 |
| Without the idle tree | (38.3), 29.7, 32.4 |
| Without turns | 31.4, 32.1, 32.9 |
| Without the one keeper | 32.3, 31.6, 32.0 |

So **the idle tree itself gained nothing that we could measure.** The attempt also failed at least nine simulated tests, among them a p99 of 458 and 633 ms beneath frozen inner nodes, where 300 is allowed. We rebuilt the other two changes without doubt.

## What was kept

| Change | Gain by itself, quiet |
| --- | --- |
| **Wide tables for live claims** (f6cb474, 8fda434). They were [for backlogs only](one-way-in.md). A lab of up to 640 agents now has them for every key, in up to 7.5 MiB. | 29.0, 30.5, 30.2, 27.1 against 32.0, 32.6, 32.6, 31.1. None with IFMA or more agents. |
| **Turns** (225f727), in labs of over 50 nodes. 6bb436f had them, and the two trees had lost them. | 32.0, 32.6, 31.1 against 32.5, 34.0, 33.5, and 8 ms off the worst p99. We expect less where nodes do not share a machine. |
| **A new timer for each deadline** (a81047b). Go still wakes at the earliest time to which a timer was reset. `strace` showed a leaf's poller and monitor waking for nothing 24 ms after each publish. | The first row's four against 30.0, 29.3, 30.8, 30.2: within the noise. The wake-ups are gone from the trace. |

Turns need no doubt, because the second tree's names are in the first root's order, so a name's place gives its claim's age. Three versions of that rule failed in the simulation first:

- A frame with any blocks did not wait for a turn. One stray block then made every node ask for a whole wave: 1.3 to 1.5 blocks received for each gained, against a limit of 1.15.
- The first root only named such a block. Each tree's frame then waited for the other's: 1.14 to 1.31. Now it sends the block too: 1.01 to 1.09 on 28 seeds.
- With a narrow link at the root, waiting for turns gave a p99 of up to 341 ms. Now nobody waits for 0.9 s after a wave of the second tree that is over a fifth blocks: 237 to 266 on 16 seeds.

## What was dropped

| Tried | Outcome |
| --- | --- |
| The first keeper relays each group to the second, and says so in its answer (05b28a6, out in 1681cde) | It passed the simulation. 30.5, 30.2, 27.1 against 30.5, 29.3, 28.5 without. In profiles the second root fell from 3.2 to 2.2% of the lab, and the first rose from 5.5 to 6.2. Not worth two rules and three fields. |
| Asking a first keeper again a few seconds after it was slow, and not after 20 (9c84788, out in c3a4b77) | A trace had shown nodes asking a spare as well as sending to both keepers. But an overloaded lab then left 21 and 23% of its capacity unused on two seeds of four. We never timed it alone. The figures for wide tables and the timer have it, and the relay, on both sides. |
| Wide tables until 640 keys had been *met* (before 8fda434) | Each of 1,000 nodes made 640 and dropped them. Three runs at 600 claims a second gave 40.7 µs at a p99 of 1.7 s, 36.3 at 291 ms, and no report within 80 s. We suspect those tables, but did not isolate them. |

## Where it stands

`go -C bench/peers run . --nodes 100 --duration 25s`, quiet:

| | CPU | Of 6bb436f's | Worst p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| **c3a4b77**, seeds 8820 to 8822 | 30.3, 29.1, 28.0 | 0.99, 0.92, 0.91 | 186, 188, 184 | 29, 34, 29 |
| 6bb436f, in turn | 30.5, 31.6, 30.7 | | 197, 201, 201 | 29, 35, 37 |
| With the early retry, seeds 8810 to 8812 | 31.2, 27.5, 28.1 | 0.94, 0.91, 0.93 | 201, 184, 186 | 107, 26, 34 |
| 6bb436f, in turn | 33.3, 30.2, 30.1 | | 209, 193, 195 | 33, 26, 34 |
| JetStream fetching every 150 ms, in turn with those | 40.4, 37.1, 34.8 | | 1,737 to 3,211 | |

A claim is cheaper than at 6bb436f, by about 7%, and costs 0.74 to 0.81 of JetStream's. **The aim of 0.62, or half of JetStream, is missed.** Without the wide tables it is about level with 6bb436f.

These were taken with the early retry still in:

| 1,000 nodes on tmpfs, a steady 600 claims a second, 12 s | CPU | Worst p99, ms |
| --- | --- | --- |
| Now | 34.9, 35.6, 34.5 | 229, 240, 236 |
| 174677f | 42.0, 38.6 | 639, 487 |
| 6bb436f | 34.3 (and 34.2, 34.3, 33.5 on another machine) | 201 |

So there a claim is still about 2% dearer than at 6bb436f. We did not run the full rate, for which such a lab needs more than 32 cores.

`BenchmarkSlowMachine` on 60 nodes, `-calm 5s -slow 10s`: the worst other node's p99 was 268 and 250 ms for the root's link, 259 and 231 for its process, 263 for its disk and 248 with it frozen. Without turns the first two gave 265 and 250.
Inner nodes and the second root gave 185 to 226. The p99 to a 201 was at most 65 ms, and nothing was refused.

## The profile, and the roofline

`perf` over 100 nodes at a steady 1,333 claims a second, kernel included, on eight cores of a busy Zen 5 with AVX-512 off, on tmpfs, with the relay in. On a disk, flushes add about 6%. The floors are estimates, for a lab that costs 28 µs.

| | % | µs | Floor |
| --- | --- | --- | --- |
| Signatures | 21 | 5.9 | 5 |
| Hashing, decoding, lookups, the tally, the log and commits | 29 | 8.1 | 3 |
| Publishing at the publisher, HTTP included | 19 | 5.3 | 2.5 |
| Peers' sockets, TLS and the state machine | 18 | 5.0 | 2 |
| The scheduler, its monitor and the collector | 9 | 2.5 | 1 |
| Feeds and the rest | 4 | 1.2 | 0.5 |
| **In all** | | **28** | **14** |

Outside the signatures no function is over 3%. The aim is about 19 µs, so it needs two thirds of the whole gap, in code that mostly waits for cold caches. Not tried: 11 teeth for the base point (about 2%), and larger waves in bursts (about 1%).

Topic: Spreading claims
