# An index of 119 bytes a claim

## The problem

Once the log is packed, the index is two fifths of a store. It took 204 bytes a claim on `load`'s traffic at 5 million, and was growing. The aim was 115, for at most 1 µs more of ingest.
**It ended at 119, so the aim is missed by 4.**

## Every byte

`go run ./bench/anatomy -lab DIR -fill 5000000 -seed 77`. Each change touches one part, so a row is also what it gained by itself. With `-text mix` the index is the same to within 0.2.

| Part | Before | Now | What changed |
| --- | --- | --- | --- |
| Ids | 41.2 | 36.1 | A seq is its distance from the block's first, and ids beyond all older ones get no filter (4.1 together). Larger blocks in runs of over 8 MiB (1.0). |
| Lineage | 39.5 | 7.7 | Deltas. It now also has each anchor's oldest clock, for about 0.5. |
| Catalogue | 20.7 | 6.1 | Its subjects are compressed once, when a block closes. Merges copy them as they are. |
| Rows | 19.8 | 14.6 | A field has two widths, and holds one sort of number. Rows that do not fit spill into the next page. |
| Notes | 14.9 | 10.2 | What is usual is 0, and a 0 takes a bit. |
| Subjects | 14.5 | 11.3 | No topic, short seqs, and times as distances from the store's first. |
| Cards | 14.3 | 6.1 | The same (4.0). A merge keeps the sum only in a finding's newest card (3.9). |
| Places | 9.6 | 2.1 | A position follows from the sizes before it (4.0). The log's stamps are no longer random (3.5). |
| Findings | 7.3 | 5.7 | Four bytes of the id and not eight, beside the same keyed hash. |
| Postings | 6.9 | 5.6 | Short numbers in keys. |
| Births | 6.1 | 2.9 | Two bytes of the id and not eight. A reader breaks a tie by reading the ids. |
| Heads | 5.7 | 3.3 | As for notes. |
| [Search's filters](stored-search-filters.md) | | 2.3 | New |
| Tags and ranges | 3.0 | 3.0 | |
| The rest | 0.4 | 2.2 | [Parity](mending-the-index.md) is 1.2. |
| All | 204.1 | 119.3 | |

## Lineage

We guessed that derivations' sets were the growth, and built records that are a union of up to three others. But those sets were 2.4 bytes. 32 were findings' sums: a busy finding copied a set of up to 500 bytes for each new witness.
These figures are of the package alone, on 5 million claims.

| A set's record | Bytes a claim | Records read for a claim |
| --- | --- | --- |
| Always whole | 37.0 | 0.38 |
| One whole set, and a list | 9.7 | 0.56 |
| Up to 3 whole sets; up to 12 | 9.5; 9.4 | 0.60; 0.62 |
| **Two deltas over a whole set** | **7.8** | 0.73 |
| Three | 7.2 | 0.91 |

The part still grows, but slowly: 6.8 bytes at one million claims, and 7.7 at five.

## Not taken

**Only the start of each hash.** With 6 bytes and a keyed hash of 8, it would save 18. But the range tree hashes whole ids, and a refill lists them. Each old leaf would cost up to 256 blocks read, unpacked and hashed, about 1 ms
in place of one read of the index, and a refill's source would hash its whole log. Damage to the log would also take the ids by which it is mended. This was weighed on paper.

**zstd on the pages of old runs.** A prototype had it save 23 bytes for 1.5 µs at each rewrite. Leaving out what is usual saved more, and is paid once. This is what zstd would still save, on blocks of 2 KiB, for about 40 µs to write one and 10 to read it:

| Subjects | Filters | Births | Postings | Heads | Cards | Ids, findings |
| --- | --- | --- | --- | --- | --- | --- |
| 21% | 15% | 13% | 9% | 7% | 5% | 0 |

That is about 4 bytes in all. Subjects alone would give 2.4 for an estimated 0.5 µs, and make each read of a subject slower.

**The oldest clock in each row** would spare a derivation one read for each parent, about 0.4 µs a claim in a profile. By estimate it takes 2.7 bytes, or 1 to 2 in whole seconds.

## What it cost

The index's changes alone, in turn with the commit before them, three runs each on a 32-core EPYC whose host was not quiet. Ingest is `bench/ingest` on 2 million of `load`'s claims, and the rest is `bench/store -millions 12 -trusted`.

| | Before | After |
| --- | --- | --- |
| Live ingest on one core, µs | 25.5, 18.2, 20.2 | 17.7, 18.1, 20.5 |
| A refill on eight, µs | 26.5, 15.7, 19.0 | 21.7, 19.3, 20.1 |
| The same, thousands a second | 110, 437, 361 | 278, 343, 324 |
| Filling to 12 million, µs | 14.0, 10.8, 11.2 | 11.3, 10.2, 11.3 |
| Peak private MiB | 239, 229, 233 | 219, 236, 234 |

| Medians, ms | Cold: before | After | Warm: before | After |
| --- | --- | --- | --- | --- |
| A start after a kill | 1,790 | 1,690 | | |
| A claim | 0.68 | 0.67 | 0.023 | 0.022 |
| A subject | 1.40 | 1.05 | 0.075 | 0.057 |
| Reconciling 10 scattered | 9.4 | 10.5 | 0.9 | 0.7 |
| `min_count=5` | 767 | 611 | 571 | 90 |
| `min_count=20` | 220 | 116 | 15 | 9 |
| The first search after a start, for an absent word | 491 | 23 | 5.3 | 2.9 |
| A later one, for a rare word | 29 | 64 | 8.2 | 13.6 |
| For a common word | 3.4 | 4.3 | 1.3 | 2.3 |
| For two absent letters | 347 | 185 | 44 | 63 |
| For the start of a hash | 93 | 124 | 20 | 23 |

So a search that reads many blocks is up to twice as slow, since it must expand them. Ingest is within the noise there. One run side by side on a busy machine gave 16.3 µs against 17.4, and the refill's medians differ by as much:
take it as up to 1 µs, and a refill on eight cores as about a tenth slower. Compressing the catalogue and making its filters, 0.5 µs, is in the writer's serial step, and could move to the commit.

Nothing was run above 12 million claims.

Topic: The store
