# Following citations backwards

To learn what rests on a claim, or is about it, a user had to read every claim: 62 s a million in Python. The aim was under a second
on 20 million, for under 10 bytes a claim and no CPU that can be measured.

Only the last of these was built.

| Option | |
| --- | --- |
| Sweep the notes, which already hold each claim's parents | It needs no room, but its time grows with the store. |
| A posting for each parent | The usual traffic has 0.9 for a claim, and a posting for each signer had already proved as dear as all the counting. |
| Post them in bulk | For each 4,096 claims, one posting for each of 128 buckets of parents, with 4 bytes for each citation. A reader scans one bucket. |

A posting keeps 23 bits of the parent's number, so the reader checks the claim itself, which it must load anyway. The newest claims have no posting
yet and are swept from their notes. The writer does the same as it opens, so nothing more is committed or shared with readers.
`about` is rare and may name a claim that is not held, so it has an ordinary posting, under a hash of the id.

With `bench/store` at 3 million claims, one run each, the index went from 109.7 to 117.2 bytes a claim. The citations themselves should
take under 5; the rest was not traced. They were 0.05% of ingest's CPU profile.

Medians in ms on one core of a busy machine, for the store's oldest claims, whose bucket is the longest to scan:

| | HTTP | Python | MCP | Command |
| --- | --- | --- | --- | --- |
| `on`, 1,000 claims | 0.5 | 0.5 | 1.1 | 16 |
| `on`, 20 million | 2.3 | 2.2 | 3.0 | 17 |
| `about`, 20 million | 0.8 | | | |

`on` gives children and not all descendants, so that a page's cost is bounded and its cursor is one number.

Topic: The store
