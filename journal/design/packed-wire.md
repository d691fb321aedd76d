# Packed claims: the wire

> Who packs has since changed: see [Packing once, in fact](packing-once.md).

## The problem

A node received 1.2 bytes for each byte of a block, and a refill 1.0. With [a packed log](packed-claims.md) but a plain wire, every node also packed every
claim for itself: in a heal of 48 nodes that was 40% of all CPU.

## Text to measure with

`load`'s 8,000 words flatter any dictionary, so `--text` makes logs, scanner messages and prose from an open vocabulary that drifts. zstd shrinks 64 KiB of them
4.6, 6.9 and 2.6 times. On 16 KiB, 256 KiB of fresh text as a dictionary gives 5.4, 11.4 and 2.9 times, and five million bodies later 4.6, 5.1 and 2.5.
The scanner's 11.4 may flatter a fresh dictionary. The first prose had too many stock phrases, and shrank 3.3 times.

## Who packs

| Option | |
| --- | --- |
| The first root packs each wave, as first planned | Not built. Both roots get every claim plain first, so four nodes would receive about 0.75 (an estimate), and the second root would pack everything again. With turns, the root would pack each claim ten times. |
| Every publisher packs | Not built. Each of 1,000 nodes would spend 4 MiB and 40 ms on each dictionary's index, to pack a claim a second. |
| **A publisher of over 8 KiB a second packs, and the first root packs the rest as it stores them** | Chosen. Each claim has its own code, so waves and Supplies are copied from the log. |

The budget is in bytes and not in measured time, so that the simulation replays. One budget also says when packing a plain backlog pays: it covers all of a slow line, and an eighth of the cores on a fast one.

## Dictionaries

Each link agrees its own. The sender packs only with those that the receiver has said it holds in memory, and sends the rest plain. So a change of root, a split and a wiped
node need no rule, and no live claim waits for a dictionary. The notice before first use only saves bytes. A backlog does wait for one, or a window of 8 MiB would go plain.

## Figures

One run each, on five cores of a very busy machine, with `--text mix`. Trust the bytes, and not the times. Both builds differ in more than the wire.

| | 1a5a7f9 | Packed |
| --- | --- | --- |
| 4 nodes, 20 s: bytes received for a block's byte, mean and worst | 1.24, 1.89 | 0.485, 0.73 |
| The same: CPU µs a claim; mean p99, ms | 184; 67 | 211; 79 |
| 24 nodes, 20 s: bytes | 1.20, 2.30 | 0.515, 0.91 |
| The same: CPU µs a claim; mean p99, ms | 45; 386 | 66; 2,200 |
| A refill of 309,000: bytes a claim, of 972 | 995 | 355 |
| The same: claims a second on one core, and on four | 57,000, 149,000 | 67,000, 194,000 |

This change by itself, against the commit before it, on 24 nodes on tmpfs. Two runs each, alternately, on the same busy machine:

| | Packed log, plain wire | Packed wire |
| --- | --- | --- |
| Bytes received for a block's byte | 1.41, 1.58 | 0.47, 0.50 |
| CPU µs a claim | 104, 90 | 49, 58 |
| Mean p99, ms | 1,630, 3,275 | 258, 1,003 |

Unpacking was a tenth of the lab's CPU, or about 6 µs a claim against an aim of 3. Packing was 5%, and indexing dictionaries 4%.

The refill meets the aim of 0.45. These short live runs, which include a new lab's first dictionaries, do not. Not measured: a refill over 500 Mbit/s or on eight cores, and a flood.

## What still goes plain

The simulation showed the first three, where the first guess had been that all was packed.

- What the second root sends or serves of quiet publishers' claims, until its log is packed.
- A claim that waited in a pool.
- A claim that is read back for a keeper that lacked it or its parents. A spare keeper in a busy lab of four got a quarter of its claims so.
- Answers to a Get or a Reclaim.

The second root receives each claim twice, from its publisher and in the wave. Sending it only names was not tried. Keys are another 64 bytes a claim, or 0.07.

Topic: The store
