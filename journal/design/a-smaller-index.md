# A smaller index

> Superseded by [An index of 119 bytes a claim](an-index-of-119-bytes.md).

## The problem

A claim was to take 0.6 of the disk that it took at 6bb436f. With `compress` the log met that, but cards had taken the index from 178 bytes a claim to 202, and it would have had to be about 130.
No change was to make ingest dearer.

## Every byte

Bytes a claim, from the manifest. The archive is `bench/store` at 25 million claims (seed 41). The load is `load`'s mixed traffic from 4,000 agents, at 1.5 million (seed 5521).

| Part | Archive, before | Archive, now | Load, now | What is in it |
| --- | --- | --- | --- | --- |
| Ids | 40.5 | 41.6 | 39.8 | The hash (32), the rest of the clock, the seq, a filter |
| Rows | 52 | **19.9** | 17.8 | |
| Subjects | 20.5 | 20.4 | 16.4 | For each finding: its subject, verdict and first step |
| Catalogue | 16.6 | 16.6 | 23.3 | Each subject again, folded, for search |
| Cards | 12.1 | 11.9 | 12.4 | Later steps, by subject |
| Notes | 10.8 | 10.8 | 13.1 | Steps, inheritances, parents |
| Findings | 15.1 | **8.7** | 7.7 | |
| Places | 16 | **8.0** | 9.7 | Half is the record's random stamp |
| Lineage | 6.6 | 6.6 | 16.9 | Sets of over four origins, and anchors |
| Postings, heads, tags, ranges | 11.5 | 11.5 | 10.3 | |
| All | 202 | 156 | 167 | |
| 6bb436f | 179 | | 193 | |

## Packed rows (2db07e4): 40 bytes

In memory a row is still 52 plain bytes. A commit packs each page a field at a time: the least value once, then each row's excess in as many bits as the page needs, and a bit of presence where some rows have 0.
The tally stores seqs as distances back, and what a plain observation would have as 0. One routine serves rows and places, and knows only the sizes of their fields.

The difficulty was to find a row's page. The other designs were weighed on paper.

| Design | Outcome |
| --- | --- |
| A narrower fixed row, with an escape | About 36 bytes, and a second read for every escape. |
| Pages of any size, with a directory | Perhaps 3 bytes less. But the directory must be stored, loaded and looked up, which is a cache miss more for each row. |
| Groups of rows as entries of a table | It has fences already, but merges would rewrite every row four or five times. |
| **Pages of 1 KiB as before, and one number of rows for all the pages of a file** | Built. A row's page is a division. A page that does not fit starts a new file with fewer rows to a page. The price is that a file is as loose as its fullest page needs. |

Packing takes 53 ns a row, and unpacking one 66 (`BenchmarkPacking`, a busy machine). The first unpacker wrote each field over the last in place and took 115.

## Findings by 16 bytes (5e761f0): 6.5 bytes

The key is the id's first 8 bytes, and 8 of a hash of the rest that is keyed by a salt of the node's own. We had meant to cut the id to 20 bytes. That saves less, lets anybody with 2^80 hashes join two findings,
and would have found a finding by an id whose last digits were mistyped.

## What it cost

Nothing that we could measure, and it gained no CPU either, though we had hoped so. With waves of 200 on one core, side by side on a busy machine and without signatures, six runs took 7.4 to 8.1 µs a claim before and 7.7 to 7.9 after.
The profile has 0.12 µs of packing and 0.09 of unpacking, against fewer bytes written and fetched. In turn on a quiet machine, with signatures, three took 15.0, 15.7 and 14.8 before, and 15.8, 14.9 and 16.0 after, which does not rule out a few per cent.
`verify` of 300,000 claims on one core took 6.2 to 6.5 s before, and 6.0 to 6.2 after.

## The aim is still missed

On the load's traffic 6bb436f takes 722 + 193 = 916 bytes, so the aim is 549. A node now takes 891, or 0.97, and with `compress` 420 + 169 = 589, or **0.64**. The 420 is the codec alone, on 48 MiB of that log; so are these, one run each on a busy machine.

| zstd's level | Frame, KiB | Dictionary, KiB | Log, bytes a claim | Beside 6bb436f, with the index | Encoding, µs a claim | Decoding a frame, µs |
| --- | --- | --- | --- | --- | --- | --- |
| **Fastest** | **64** | | **420** | **0.64** | 7 | 131 |
| Fastest | 256 | | 397 | 0.62 | 7 | 483 |
| Default | 128 | | 395 | 0.62 | 16 | 218 |
| Fastest | 64 | 64 | 397 | 0.62 | 5 | 211 |
| Default | 32 | 256 | 378 | 0.60 | 9 | 110 |
| Default | 64 | 512 | 367 | 0.59 | 10 | 247 |

So a large dictionary would just reach it, on synthetic text. We did not build that. One for each file is 180 MB of memory in a full store, and its damage costs the file. One for the whole log would keep the text of claims that have expired.

The floor of this index is about 145. Shorter headers in the catalogue, shorter seqs in keys, and seqs as differences among the ids would each save about 2. Beyond that the ids' hashes would have to go, and every
reconciliation would read and hash the log, or the subjects be compressed, and every search would be slower.

Compressing once for the whole lab was not tried again. A node would only decode, at about 1.5 µs a claim by the figures above, so it would not be free either, and [the bytes that come are seldom the bytes to store](compressed-log.md).

Topic: The store
