# Search that ingest does not pay for

## The problem

Findings could be found only by the first letters of their subject, in the right case. Analysts look for a word from the middle, or a short id. A rare or
absent word must be answered in 100 ms on 10 million claims. But few nodes are ever searched, and all of them pay for an index: the allowance is 2% of a claim's cost.

## Options

| Option | | Outcome |
| --- | --- | --- |
| An inverted index of trigrams, written at ingest | Weighed only | A subject of 40 bytes has 38 trigrams, and an entry costs about 0.5 µs to put, flush and merge. Postings by block would cut that a long way, but hardly to the 0.3 µs a claim that is allowed. |
| Scan the table of subjects | Weighed only | It is in the order of subjects and not folded, so a common word could not fill a page of the newest findings early. |
| A catalogue of folded subjects, scanned newest first, with no filter | Timed by switching the filters off | Over the limit on two cores. |
| The same, with a filter of runs of 3 bytes for each block | Timed by switching the longer runs off | Poor on hex digits, of which a few hundred subjects hold nearly every run of three. |
| **The same, with runs of 3 and of 5 bytes** | Built (2dcb8b3) | Kept. |

The catalogue is blocks of 16 KiB. It also serves the plain list of findings, and the lists by verdict. A block's filter, of 2 KiB, is made by the first search
that reads the block, and lives only in memory. So a node that is never searched only folds and appends each new subject, and appends two bytes of each claim's hash,
by which a short id is found (f0e8c4c).

## Measured

`bench/store -millions 10` (4.3 million findings whose subjects are mostly hex digits), over HTTP, at 9593cc2, on a machine with a load of 50 to 80. Median of nine
absent or rare words, in ms, with 8 cores / with 2. The variants were not committed.

| Word | No filter | Runs of 3 | Runs of 3 and 5 |
| --- | --- | --- | --- |
| `heartbleed` and the like | 41 / 73 | 3 / 2 | 2 / 4 |
| 7 hex digits | 64 / 161 | 34 / 39 | 18 / 11 |
| 10 hex digits, which may be a short id | 92 / 187 | 50 / 51 | 31 / 30 |
| `zlib` | 38 / 75 | 2 / 2 | 23 / 26 |
| `zq` | 34 / 74 | 37 / 63 | 43 / 76 |

The longer runs fill the filter, so a word of four letters, which has none of them, passes more blocks. We kept them because the worst case with a filter is better.

| | 10 million claims | 109 million |
| --- | --- | --- |
| An absent word, warm | 2 to 4 ms | 285 ms |
| The first search, with the index not in the system's cache | 0.57 to 0.60 s; 2.1 s on two cores | 4.5 s |

Filters take at most 128 MiB, which is about 60 million such claims. Older blocks are read at each search, and that is the 285 ms. A short id costs one read of the log for each 65,536
claims, about 0.4 s at 109 million when the log is not cached. A third byte of hash would all but end that, for a byte a claim; it was not built.

Each block used to be read into new memory. A profile of the search for `zq` was a third allocation and collection. With a pool of buffers (9593cc2) it fell from 84 to 43 ms, and the searched node's
private memory from 206 to 59 MiB.

## What a node that is never searched pays

The store was built once more with no subject in the catalogue and no bytes of hashes, and the two took turns on a quiet machine (a Zen 3, cbd5bba):
`bench/store -millions 0.6 -batch 200 -cores 1 -trusted`, which leaves out the signatures.

| | µs a claim, six runs | Mean |
| --- | --- | --- |
| With search | 4.70, 4.75, 5.36, 5.31, 5.02, 5.03 | 5.03 |
| Without | 4.90, 4.66, 5.34, 5.21, 4.51, 4.99 | 4.94 |

So it costs about 0.1 µs, which is less than the spread of the runs, and 0.3% of the 30 that a live claim costs a node there. Earlier runs side by side on a busy machine
gave 0.03 and 0.12 µs up to one million claims, and 0.18 and 0.23 up to three.

Topic: The store
