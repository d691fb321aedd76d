# A compressed log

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

## Decision

The log stays as it is (58f08cf), and so does its released format. A lab that is short of disk has expiry, or a file system that compresses.
