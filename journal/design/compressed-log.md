# A compressed log

> Superseded by [Packed claims: the codec and the log](packed-claims.md).

## The question

Writing a claim to the log costs 0.5 to 1 µs, and up to 5 on a virtual machine that has to fetch each fresh page from its host. Would fewer bytes pay for compressing them?

## Options

First the codecs alone, on 40,000 claims of `load`'s mixed traffic, 729 bytes each. The machine was busy, and the text is synthetic. This program was not committed.

| Claims compressed together | s2: bytes left | µs a claim | zstd, fastest: bytes left | µs a claim |
| --- | --- | --- | --- | --- |
| 1 | 0.88 | 1.1 | 0.81 | 4.8 |
| 20 | 0.75 | 1.4 | 0.65 | 5.7 |
| 200 | 0.67 | 1.6 | 0.57 | 5.7 |

Signatures, ids and hashes do not compress. Whole waves do better than records, but a read would then unpack a wave, a flipped bit would cost one, and expiry could not drop a claim without
rewriting its neighbours. That form was not built: it spares a third of a write, and costs more than a whole one.

5af38c1 compresses each record, with the codec in its length. Three runs, with the three labs side by side each time:

| | None | s2 | zstd |
| --- | --- | --- | --- |
| `load --nodes 10 --batch 8` on disk, CPU µs a claim a node | 40.0, 40.3, 40.8 | 41.8, 41.7, 43.1 | 52.9, 53.8, 54.4 |
| `bench/store -large -cores 1` on tmpfs, CPU µs a claim | 9.45, 9.72, 8.94 | 9.68, 9.37, 9.27 | 16.1, 16.0, 15.3 |
| Bytes of log a claim in that | 704 | 268 | 274 |

`bench/store` repeats one sentence in every body, so it is the best that compression could ever do, and s2 only draws level there.

## Decision, in the second round

The log stays as it is (58f08cf), and so does its released format. A lab that is short of disk has expiry, or a file system that compresses.

## Again, for 200 million claims

At about 890 bytes a claim, with the index, a full store is 180 GB on each of 800 disks. The aim was 0.6 of that. Compressing each record had left 0.81, so this time
it is done in blocks, and behind the writer.

The codec alone, on the real log of 60,000 claims of `load`'s mixed traffic (seed 4401, 200 agents, 773 bytes a record). CPU times are one run on a busy machine.
The dictionary is 1 KiB pieces taken evenly from the same log, with no training. This program was not committed.

| zstd's level | Frame, KiB | Dictionary, KiB | Bytes a claim | Encoding, µs a claim | Decoding one frame, µs |
| --- | --- | --- | --- | --- | --- |
| Fastest | 16 | | 476 | 6.2 | 26 |
| Fastest | 16 | 128 | 415 | 7.0 | 61 |
| Fastest | 32 | | 455 | 5.6 | 38 |
| **Fastest** | **64** | | **438** | **5.5** | **76** |
| Fastest | 64 | 128 | 407 | 6.0 | 191 |
| Fastest | 256 | | 413 | 5.6 | 268 |
| Default | 64 | | 428 | 11.4 | 88 |
| Default | 256 | 128 | 389 | 12.2 | 886 |

I had expected the dictionary to matter most, since a prototype's trained one had left 0.48. Here it gains 7% at 64 KiB, makes decoding 2.5 times as slow, must be in memory for each
of some 700 files, and is one more thing whose damage costs a whole file. Larger frames get half of that gain with nothing to keep.

| Design | Outcome |
| --- | --- |
| Plain | The default. |
| Each node compresses its finished files, in frames, behind the same `ReadAt` | Built, as the setting `compress`. Positions, checksums, recovery, expiry and repair do not know of it. |
| The maker of a wave compresses it, and every node stores and passes on those bytes | Not built. A node would only decode, at about 1 µs a claim. But with two trees, two roots make two different waves of the same claims, a node stores only what is new to it in each, and orphans and pulls come in other groups again. So the bytes that come are seldom the bytes to store. |

On a real node, three runs each: the finished files went from 43.3 MB to 24.5 (0.57), for 420, 450 and 410 ms more CPU, which is 7.3 to 8.0 µs for each of their claims.
That is about two fifths of all that a claim costs a node in a large lab, so it cannot be had within the aim for CPU, and is off. With the index, which does not shrink, a claim takes
about 0.67 of the disk that it did: the aim of 0.6 is missed. Signatures, ids and hashes are what is left.

A flipped bit now costs up to 64 KiB of records where it cost one, and peers repair either in the same way. The table of frames is stored twice, since its loss would cost a file.

Topic: The store
