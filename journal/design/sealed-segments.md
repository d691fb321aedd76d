# Sealed segments: the rival to packed claims

## The problem

The product [packs each claim once](packed-claims.md), and logs and [links](packed-wire.md) carry the same code. In its rival, each node seals its own log, 65,536 claims at a time.
Each field has its own code, ids are a column, a parent is its distance back, and text comes from a phrase book. The two had been compared only as prototypes, and the guess was that the rival is a tenth smaller.

## Measured

`go run ./bench/sealed -seed 4242`, with `internal/pack` as of afa0ff5b, before the change to what a dictionary may hold. Both pack the same 262,144 claims, and learn once from the 16 MiB
before them (the book takes its phrases from up to 8 MiB of that). Every block came back bit for bit, in order and alone. Each cell is **packed / sealed**.

| `--text` | Mix | Words | Logs | Scanner | Prose |
| --- | --- | --- | --- | --- | --- |
| A plain block, bytes | 935 | 706 | 1,614 | 448 | 749 |
| Bytes a claim, with two copies of the dictionary or book | 303 / 279 | 283 / 216 | 366 / 370 | 172 / 125 | 330 / 252 |
| With ids and index, by estimate | 423 / 400 | 403 / 337 | 486 / 491 | 292 / 246 | 450 / 373 |
| Pack, µs | 35 / 11 | 35 / 8 | 46 / 18 | 12 / 4 | 41 / 8 |
| Unpack in order, µs | 4.0 / 2.2 | 3.7 / 1.9 | 5.2 / 2.9 | 2.2 / 1.0 | 4.4 / 2.0 |
| Read one at random, µs | 7.6 / 5.3 | 8.2 / 5.4 | 7.5 / 6.7 | 14.2 / 3.6 | 8.1 / 5.5 |
| Reads for a cold claim, mean | 1 / 3.0 | 1 / 3.1 | 1 / 3.0 | 1 / 3.1 | 1 / 3.0 |
| Claims lost with a bad page of 4 KiB, mean | 32 / 77 | 40 / 91 | 21 / 63 | 66 / 136 | 36 / 82 |
| The same, worst | 73 / 977 | 93 / 1,047 | 48 / 1,011 | 119 / 975 | 95 / 1,068 |

- Times are a thread's CPU: medians of four segments, taken in turn, in one run on a busy machine. Single segments were up to 40% off. On the mix, packing took 31 to 37 and 9 to 11.
- With [dictionaries of repeats](dictionaries-of-repeats.md), a second run of the mix gave 300 / 279 bytes. Both codecs were about a quarter slower in it: 45 / 13 µs to pack, and 4.7 / 2.6 to unpack.
- Both logs are in memory, so reads and losses are counted from the bytes that each claim needs. The index's reads come on top. A sealed claim takes 9 reads at p99 and up to 178, for its parents' ids. A lost page of ids hides their children too.
- The sealed ids take 34.8 bytes. They would replace 38.2 of [the index's 119.3](an-index-of-119-bytes.md), and need a lookup table, which a prototype sized at 4.9.
- Packed frames are all full, as after packing in the background. A sealed scan has all ids in memory, and sealing starts from decoded claims whose parents have been looked up. Learning is not timed.
- The text is made up, and its prose may flatter a book of words: a body took 125 bytes here, and 165 in a prototype on real changelogs and comments.

## Summed over a lab

Worked out from the mix, not run: the rival was never part of a node. One node packs and the others unpack, while every node seals and reads its file back.
The wire is [as measured](packed-wire.md) on 4 and 24 nodes, packed and plain. Distances are local and only old claims are sealed, so the rival's live claims and heals go plain. A refill could copy sealed files, at 314 bytes a claim.

| Packed / sealed | 4 nodes | 800 nodes |
| --- | --- | --- |
| The codec's CPU for a claim, µs | 47 / 51 | 3,200 / 10,200 |
| Cores, at 1,333 claims a second | 0.06 / 0.07 | 4.3 / 13.6 |
| Disk for 200 million claims | 338 / 320 GB | 67.6 / 64.0 TB |
| Received, MB/s, at 0.5 / 1.2 for a block's byte | 2.5 / 6 | 500 / 1,200 |

That is packing's best case. A node that gets a claim plain pays about 44 µs to pack it, so the lead in CPU at 800 is gone once a fifth of claims arrive so.

## Which is better

**The rival is the better codec.** Its log is 8 to 27% smaller on all but crash logs. It packs 2.6 to 5 times as fast, and scans twice as fast. For a small lab on a fast network it is the cheaper design.

**Packed claims are the better system, by less than we expected.** They take two fifths of the bytes on the wire and, in a large lab, a third of the CPU. A cold claim takes one read, and a bad page costs a few frames.
They are standard zstd, and take any payload. The rival rebuilds each payload from its fields, so each new version of a claim needs new code: it already refuses version 6.
Its expiry, which must rewrite distances, and its repair are not built. The price of choosing so is 5% of the store on the mix, and up to 17%.

## What the product could still take

| From the rival | Bytes a claim | |
| --- | --- | --- |
| Parents as distances | About 41 | With parents cut out, packing leaves 43 fewer on every text, and distances take 2.3. The mix would be 262, under the rival's 279. But distances bring the rival's extra reads and wider damage, and a rewrite on every node. They could suit old files only. |
| Its codes for text and other fields | Prose 37, words 27, scanner 6; mix -17, logs -45 | This is the rest of the gap. It would need a choice of codec for each claim, a private decoder, and a trial on real text first. |
| Repeats across a whole segment | 1 to 6, in the rival; part of the row above | Too little for a claim that no longer moves by a copy. |

Parents are the part worth taking. On the mix they are more than all of the rival's lead, and would bring the store to about 382 bytes a claim, under the aim of 400.

Topic: The store
