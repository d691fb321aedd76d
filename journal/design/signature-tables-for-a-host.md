# One set of signature tables for a host

## The problem

Each node built a table for a key when it first met it, for 19 µs with IFMA and 34 with AVX2. In a profile of 500 nodes that was 6.6 µs a claim, and
1,000 nodes with 5,000 signers would spend 95 to 170 core-seconds on it. The tables had to be small too, since each node had its own: 1.5 KiB a key, or 7.5 GB on such a host.
Three rules gave some keys 12 KiB instead (`Frequent`, `Wide`, and a count of 640), and none applied with IFMA.

## Where the tables live

| Option | Outcome |
| --- | --- |
| A file that every node maps and adds to, as in the prototype | Dropped. It needs a lock, a place that a read-only bundle can write, and someone to delete it. A file that is cut short faults in the middle of assembly. Worst, a checksum only speaks for the moment it is read: if one key's table is later written over another's, the sum stays on the curve, and the first key can sign for the second. |
| `cluster up` makes them, and its children inherit them | Dropped. Nodes that are started one by one would not share. |
| **A sealed memfd, handed out over an abstract Unix socket** | Built. Binding the name is the election. The kernel refuses every write, truncation and hole, and frees the memory with its last user. No file system is involved. |

A sealed image cannot grow, so the maker writes a new one when the keys change, at most every 20 s. By the prototype's figures that takes about 150 ms for 5,000 keys.
Meanwhile a new key gets a private table of 1.5 KiB, as before. Fifty nodes with 5,000 agents map one file of 29.5 MiB. After the maker was killed, the rest shared one again within 22 s.

**Whom a node trusts.** Checking a table costs about what making it does, so the maker must be trusted. The same user is not enough, since containers
on a host's network often share one. So the node also looks through `/proc/PID/root` for its own folder. A process that passes could rewrite its store anyway.

**A maker that does not answer** leaves the others with the tables that they have. Were each to make its own, a frozen maker and one enrolment would cost 1,000 nodes 30 GB.
Only a maker that is a stranger, or offers something damaged, has a node make a full set.

**Memory can still rot**, as it could before. A table of zeros takes any sum to (0, 0), which encodes as an R of zeros. Each result is now checked to be on the curve, for four products in each group of eight.
What does not pass goes to the library, so damage refuses no good claim.

## What size gains

The largest size that fits in 32 MiB is used. µs a signature in batches of 200, by `BenchmarkBatch`, on a busy Xeon with IFMA (two runs).

| Signers | A key's table | Doublings and additions | With 1.5 KiB (133 of them) | Now |
| --- | --- | --- | --- | --- |
| 30 | 48 KiB | 71 | 3.6, 4.4 | 2.6, 2.8 |
| 500 | 48 KiB | 71 | 3.6, 4.2 | 2.6, 2.9 |
| 1,300 | 24 KiB | 78 | 4.5, 4.8 | 3.0, 3.3 |
| 5,000 | 6 KiB | 96 | 4.0, 4.6 | 3.1, 3.4 |

On a Zen 3 with AVX2, in three runs, 30 signers went from 6.6, 9.0 and 6.2 to 4.6, 5.7 and 4.0. Such a lab had 12 KiB a key before, so its real gain is smaller.
5,000 went from 7.7, 8.9 and 6.4 to 5.1, 7.2 and 5.0.

## Mistakes, and what was left

- We first left unmapping to the collector. An idle node collects every two minutes, so a lab that kept enrolling could hold seven images. A look at `/proc/PID/maps` after killing a maker showed it. An old image is now withdrawn under a lock.
- We first gave tables only to keys that may still sign. A restore into a lab that was founded again brings none of those. An ended key now has a table while its claims come in.
- The prototype's base point of 12 teeth saves 10 more additions, which we put at 2% of a node's CPU. It needs wider digits, and 200 to 600 KB more in the caches. Not built.
- Multiplying by 19 with shifts, in place of `VPMULLQ`, is the prototype's. The two runs above are without and with it, and the noise hides any gain.
- The host's nodes no longer have private tables, so `echomem_private_memory_bytes` falls by up to 7.5 MB. It does not count the shared 32 MiB, which a node that is alone on its host pays in full.

Topic: Claims and records
