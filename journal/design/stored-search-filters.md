# Stored search filters, and a list for each count

## The problem

At 150 million claims the first search after a start took 10 s, and `min_count=20` gave an empty page after 2 s ([bug 1033](../bugs/1033-min-count-and-first-search-at-size.md)).
The filters also took up to 128 MiB of memory, which on `load`'s traffic would cover only a quarter of a full store.

## Filters

A block of the catalogue has about 300 subjects, and a filter of 2 KiB. The first two options were weighed on paper.

| Option | An absent word at 200 million claims |
| --- | --- |
| Store each filter with its block | 250,000 scattered reads |
| Store them in a table of their own, and scan it | 500 MB for each search, or the same cache as before |
| **Store them by bit.** One word says which of 32 blocks have a bit, and the words of 64 bits lie together for the whole store. | 2 MB for each bit, and it takes about ten to rule out every block |

They take 2.3 bytes a claim and no memory. The writer makes them once 32 blocks are full, from the stored blocks, so there is no half-made filter to commit. A search always reads the newest blocks, up to 32.

The catalogue is now compressed, so a block that passes in vain costs more than it did. Filters therefore have runs of two letters too.
They are deleted once three quarters of their claims have expired. Otherwise a few survivors would keep them for good.

## Counts

We had meant to give each count up to 32 a list. But a claim adds at most one witness, so a list for *every* count costs at most one entry for each such claim: 0.3 bytes a claim in all.
`min_cited` keeps its powers of two, since one summary can add thousands.

## Measured

At 12 million claims the first search for an absent word went from 491 ms to 23, and a warm `min_count=5` from 571 to 90. [All the figures](an-index-of-119-bytes.md#what-it-cost) include the searches that got slower. It was not run at 150 million again.

The filters have since been [made larger](reads-at-46-million-claims.md#searches).

Topic: The store
