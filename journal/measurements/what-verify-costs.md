# What `verify` costs

It should cost no more than ingest. It does not yet. These are single runs on a million claims of `load --text mix`, on two cores of a very busy machine.

| µs of CPU a claim | |
| --- | --- |
| A refill (`bench/ingest`) | 24 |
| `verify` | 49 |
| `verify`, with the index's files mapped | 43 |

`verify` runs on an overlay, so that it changes nothing, and the overlay could not map files. So each lookup was a system call. We guessed that this was most of the gap, and it was a quarter.
Files are mapped only after the replay, which may write over a part of one.

| What is left | µs |
| --- | --- |
| Finding each finding's cards | 12 |
| Reading, unpacking and hashing the block | 10 |
| Signatures | 4 |
| Rows, ids, births, steps and heads | 16 |

Ingest only appends to the tables that `verify` must search. One sweep of the cards in their own order, held against a sum of hashes from the pass over the claims, might save 6 to 10 µs. It was not built, and would not close the gap alone.

Topic: Measuring speed
