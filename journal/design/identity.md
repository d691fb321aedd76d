# Who belongs to the lab

## The problem

A count is the number of distinct *names* behind a claim, so it is only as good as the binding of keys to names. That binding
must change while the lab runs (machines come and go, keys leak), must reach 1,000 nodes with no server, and must give the same
counts on every node whatever order the changes arrive in. It also decides when a node may answer: one that does not know the
roster cannot know that it is alone in a lab of 800.

## What we chose

A grow-only set of records signed by an offline authority, with all state a function of the set (docs/reference/formats.md). A property
test shuffles histories of enrolments, moves, revocations and changes of address, and compares roster, digests and revocations.

### What a revocation names

| Option | Why not, or why |
| --- | --- |
| A list of enrolment ids | The operator's node may not have seen an enrolment made a moment ago on the other side of a split, which would escape. |
| The name, for ever | A machine could never be rebuilt under its name, and a mistake could not be repaired. |
| The name and a time, applied to claims' `at` | The signer chooses `at`, so a thief backdates. |
| **The name and a number, applied to enrolments** | Covers enrolments that the revoker has not seen, and leaves room for later ones. |

The number is the authority's clock, pushed past every record that it has just fetched. We first thought the clock alone would
do, since there is one authority. But the key moves between laptops, and a revocation signed on a slow clock would cover nothing
and report success. `TestAnAuthorityWithASlowClockStillCoversEarlierEnrolments` holds the fix. An enrolment that
was both unseen and dated after the revoker's clock still escaped, [until later](../bugs/215-what-escapes-a-revocation.md).

The price of the last option is that revoking is all or nothing. A stolen key takes the agent's honest history out of the counts
too. We found no sound way to keep it, because nothing dates a claim but its signer.

### Moving an agent

Copying the key to the new machine keeps one origin but leaves a working key behind. So a move is a new enrolment of the same
name, and counts are over names. The store keeps sets of enrolments and not of names, so that a revocation can remove one
enrolment of a name and leave another. `enrol` refuses a name in use without `--replace`: two teams that both chose `fuzz-1`
would otherwise silently become one origin, and one of them would lose its token.

### Peers' certificates

An X.509 chain from the authority was the obvious choice. It would be a second format for the same fact, with its own revocation,
and expiry dates that turn a skewed clock into a split. The certificate is self-signed and carries the enrolment record, so one
rule admits a node, and a newcomer can join through a node that has never heard of it.

### Keeping the records

The plan was an append-only file in each node's folder. Two things changed it before it was built:

- At 1,000 nodes and 5,000 agents the records take 984 kB, so `cluster init` would write a gigabyte. The records known at enrolment
  are now one file that never changes, hard-linked into every bundle. The whole lab takes 41 MB and 1.4 s (32 cores, shared).
- In an append-only file a damaged last record looks like a torn write, and dropping it could forget a revocation. The later
  records are one file, replaced atomically, so a bad checksum always means damage and the node refuses to start.

Each change rewrites that file and rebuilds the view: 7 ms at 7,000 records (`BenchmarkAdd`, in-memory disk). Opening takes 13 ms
and holds 3.7 MiB (`BenchmarkOpen`), because it trusts the checksum; `verify` checks the signatures. Both are at commit 089dbae.
Views are immutable, so the store's lookup of a signer for each claim takes no lock.

The cost of a change grows with the lab. We took that to be fine, because people make the changes, and missed that a node signs
its own addresses: by the figure above, one that announced 140 a second would keep a core busy on every machine. Nodes now take
one change of address for each node every 2 s. Passing one over is safe, since the digests then differ and repair offers it again.

### Finding which records differ

The claims' range tree would work, but needs several round trips and a place in the index, and records must be level *before*
claims are. With a few thousand records, 256 bucket hashes do it in one round trip of 4 kB, sent only when the digests differ.

### Readiness in `cluster up`

It first polled `/v1/status` with each node's first token, which would have waited for ever on a lab in which that agent had been
revoked. It now reads `/healthz`. That needs no token, so another lab on the same ports would answer in the node's place: `up`
therefore checks that the ports are free before it starts anything. The first such check listened and closed, and now and then
found a port taken by an earlier check: a child holds its parent's sockets between fork and exec. It now binds without listening.

## Not done

The authority's key cannot be rotated, since the lab's id is derived from it and every claim carries that id.

Topic: Claims and records
