# What the mesh costs a claim, and what is left

## The roofline

A claim of 710 bytes is received once and, on average, sent once by each node. These are estimates, in µs a claim a node on 100 nodes:

| | Floor | Measured at 04edccd |
| --- | --- | --- |
| Bytes: AES-GCM both ways 0.4, the kernel's two copies 0.4, ours 0.2 | 1.0 | |
| Frames: two for each second copy, and a wave's and a push's share, at 30 µs to write and read one in a virtual machine | 0.9 | |
| Sending and receiving in all | 1.9 | 2.4 |
| The state machine and its driver | 0.2 | 1.2 |

Measured is by `perf`, kernel included, on a busy Zen 5 machine, out of 22 µs in all. Waking threads is 2.4 more, shared with HTTP. The state
machine has no hot spot: it runs about 40 times a second on a leaf, and we take its time to be cache misses.

## Holding second copies

In that profile the median node took 18.5 µs and the inner ones 51 to 95. The difference is a fifth of the lab's CPU. An inner node takes 133
claims a second one at a time: a wake-up, one signature, one append, one flush and one reply for each.

| Option | Outcome |
| --- | --- |
| **Pass on only waves** (4509d7e) | Each publish at the root sends one child its log early, and that child passed every such frame to all its own. That is 13 more wake-ups a second for nine leaves, beside their 7 waves. We expected 1 µs from it. Side by side it gave 41.7 against 41.1 and 33.5 against 34.3, which is within the noise. |
| **Ask a sibling, when the uplink is on the same host** (105d701) | Both holders send the claim up. With a random holder the root received 1.34 to 1.39 blocks for each, where half the leaves share their uplink's host; now the worst node gets 1.04 to 1.06 (simulated). |
| One holder for the whole lab, so that flushes and signatures come in batches | A fan-out of 100 gives the upper bound: 29.0 µs against 31.2, single runs, before the first row's gain. Its root took 640 µs a claim and sends 750 Mbit/s. Confirming at the root without the fan-out was not built: it would gain perhaps 5% on 100 nodes, a tenth of that on 800, and one freeze would stall every publish. |
| A holder waits 10 ms to share a flush | Not built. On paper it saves 0.4 µs, and takes most of the 25 ms allowed for a 201. |
| Reno for BBR, whose pacing we suspected | 25.7 against 26.5 side by side on an overloaded machine: no difference that we could tell. |

## Compressed waves

Built in 22b5d52 and removed in 1f58309. Each part of a stream was compressed once, and passed on as it came. 100 nodes at 1,333 claims a second,
three labs side by side on a Zen 3 machine, two runs:

| | CPU a claim, µs | Bytes received | Worst p99, ms |
| --- | --- | --- | --- |
| **None** | 39.2, 39.7 | 99%, 100% | 190, 190 |
| s2 | 39.4, 40.3 | 74%, 73% | 190, 195 |
| zstd | 42.1, 42.2 | 64%, 63% | 254, 199 |

We had hoped that fewer bytes through TLS and the kernel would pay for s2, and it nearly does. But the bytes are only about 1 µs, the root compresses
each child's wave apart, and 64 bytes of each claim are a signature and more are hashes. A quarter off a link's 1 MB a second is not worth a dependency
and a decoder that faces the network, now that a claim [crosses between sites once](silent-uplinks.md#sites).

Topic: Publishing and load
