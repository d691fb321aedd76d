# A finding with more evidence than memory

## The problem

`explain` kept 32 bytes for each piece of a finding's evidence, and a table of their digests. A finding of 200,000 claims with 64 pieces each killed a node that had 1 GiB.

## Options

| Option | Why not |
| --- | --- |
| Refuse with 503 past a limit | A watch's events have `own_evidence` too, so one such finding would stop the lab's pager. |
| Weigh only the first million pieces | An origin that came later would get no credit, so the number would be wrong. |
| Keep only pieces that a Bloom filter has seen twice | No bound: a copier repeats them all. |
| Split the digests, and read the claims once for each part | Always 13 passes for that finding, and a piece's URI and hash fall in different parts. |
| **Ask about a few pieces of each origin at a time** | Built (cf18779). |

`own_evidence` asks only whether an origin has one piece that it gave first, and its first piece usually settles that. So past a million pieces nothing is kept. A sample of each origin that is still in doubt
is held against one pass over the claims, until none is. Shared evidence is looked for within such a sample, and the answer says that there is more.

The worst case is an origin that has copied everything, since all its pieces must be asked about. Our first version did that for every request: 52 s each. The claims that are known to be copies are now remembered, also by a request that
gives up, until their origin brings a claim of a lower id.

`BenchmarkExplainVastEvidence` has four origins, two of them copiers. On four cores of a crowded machine, with `GOMEMLIMIT=512MiB`, the first answer took 57 s and later ones 2.9 s, and the process took 214 MiB from the system.

The evidence also got a lock of its own. A publish now reads its finding's reckoning to say whether it stands, and must not wait for an `explain`.

## Withheld evidence

Withheld claims used to be left out of the comparison, so withholding one of two witnesses removed the warning that they shared a log. Groups are now made twice, with and without them. One that needs a withheld claim is listed by its origins alone.
To show the text from the other witness's claim would tell what the withheld one said.

Topic: Counting
