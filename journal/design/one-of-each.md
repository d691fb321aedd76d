# One hash table, one reader of streams, one traffic package

## The problem

The third [review](../measurements/design-review.md) left three things that were each written two or three times. Each copy had a reason that had not been tested.

## The hash table

| Copy | Its reason |
| --- | --- |
| The memtable's: a 32-bit tag and a place in 8 atomic bytes | It is read while it is written, and prefetched. |
| The pool's: 4-byte slots, with keys read from the entries | Memory, and it deletes. |
| The plan's: a fixed array of 2-byte positions | It is emptied every turn. |

All three are linear probing over numbers whose keys lie elsewhere, and the memtable's needs include the others'. Its tag even makes deleting simpler, since a cell's home is known without
reading its key. A Go map cannot serve the memtable, so it would have left two kinds; it was not tried. Package `hashtable` (f7d36c3) is the memtable's design with `Take` and `Clear`.

Four alternated runs on a quiet machine, before and after:

| | Before | After |
| --- | --- | --- |
| `BenchmarkIngestADay`, µs a claim | 7.67, 4.93, 5.03, 4.61 | 5.60, 5.20, 4.69, 5.84 |
| `BenchmarkApply/live`, look and apply, µs | 1.84, 2.02, 2.32, 1.63 | 1.67, 2.15, 1.76, 1.94 |
| `BenchmarkApply/catching_up`, likewise | 2.22, 2.64, 1.92, 1.99 | 1.98, 2.58, 2.17, 1.81 |
| `BenchmarkRelease/chain`, ms | 533, 655, 531, 665 | 525, 591, 563, 486 |
| `BenchmarkRelease/one_parent`, ms | 971, 1,038, 926, 1,013 | 947, 1,180, 1,003, 869 |

The ranges overlap in every row, so these show no change, and could not show one under about a tenth. A profile bounds it better: on 100 nodes `find` is 1.3% of all CPU with the comparisons that it calls.
The known price is memory in the pool: about 76 bytes for a waiting block, from 58, by arithmetic.

## The reader of streams

`load` had its own because decoding JSON costs twelve times as much as picking out two fields. But that is the decoding and not the reading. The client now gives an event undecoded
(`NextJSON`), and says whether more has arrived (`Buffered`), so `load` still takes the ledger's lock once for a batch. It also gained the client's limit on silence. It reads the feeds of f35ad99 and 9f18561 as before.

## The generator

This one merged only in part. A live generator must remember each claim, since it cites only those that were stored. The store's benchmark cannot remember 200 million, so there claim n is a function of n.
Neither can do the other's job. What was written twice was the mix of kinds, the age of a citation, the number of parents and the verdicts. Those are now in `traffic/mix.go`, with both ways of drawing beside it.
The ids of 200,000 claims were compared before and after, and were equal, so earlier figures of the store still compare.

## What else was looked for

A search for runs of four like lines in the product found only tables, fields and flags. The usual tool for unreachable functions found only the tests' helpers, but it counts a method as reachable if reflection could reach it.
A search by name found `Store.Blocks`, a constant, three aliases and three fields that nothing read. No setting, flag or environment variable selects the loser of a trade-off but `--no-tree`, which is documented for measuring.

Topic: Structure
