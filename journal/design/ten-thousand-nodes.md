# What breaks next: 10,000 nodes

This is worked on paper. Nothing here was run. It assumes 50,000 agents at today's rate for each, so about 16,700
claims a second, and round figures from docs/internals/performance.md: 700 bytes a block, 115 bytes of index, and 25 µs a claim
on a node that takes large batches.

| Resource | 800 nodes | 10,000 nodes | Verdict |
| --- | --- | --- | --- |
| Disk on each node | 94 GB a day | 1.2 TB a day | **Breaks first.** 200 million claims is 3.3 hours. |
| A claim's number, 32 bits | 37 days of peak | 3 days | Breaks with the disk. Widening it changes only the index, which is rebuilt. |
| A heal after 10 minutes, even split | 400,000 claims a node | 5 million: 125 core-seconds, 3.5 GB | **Breaks the 60 s promise** on fewer than 4 free cores, and on 1 Gbit/s wherever a node feeds ten children (35 GB, 280 s). |
| An inner node's upload, ten children | 75 Mbit/s | 0.94 Gbit/s | Breaks on 1 Gbit/s. Fan-out 4 gives 370 Mbit/s, for 7 levels in place of 4. |
| CPU on each node | 4% of a core | 42% | Holds, though these machines were bought for other work. |
| Depth of the tree | 3 | 4 | Holds. But a wave is 2,500 claims, 60 ms of one core at each level, so p99 passes 250 ms unless waves shorten to about 30 ms. |
| An origin set | 500 bytes | 6,250 bytes | Hurts wide merges only. Wants chunks that parents share. |
| Expanded keys, 1.5 kB each | 6 MB | 75 MB | Holds; wants a bounded cache. |
| Records | 5,600 | 70,000 | Holds. Each change to the roster rebuilds a view on every node, so enrol in batches. |
| Members in each wave | 100 bytes | 1,250 bytes | Holds. |
| The sweep in an even split | 10 dials a second on each node | 125, with 64 allowed at once and 1.5 s for each to fail | **Breaks.** One pass takes a minute on average and two at worst, so a single working link is found too late. |

The sweep is the only part whose total cost is quadratic. It exists so that any one link joins two sides. At this size
it should probe with one datagram, or give up the single-link case and sample.

The rest is the price of every node holding everything: cost for each claim is flat, but claims grow with nodes. The ways
out change the product:

- **Fewer full nodes.** Agents keep their keys and talk to one of a few hundred nodes. This fixes the fleet's total cost
  and the sweep, but not a full node's disk or heal. It is the smallest change, and needs publishing of signed blocks with
  a 201, which `POST /v1/blocks` nearly is.
- **Bodies apart from the graph.** If a payload held its body's hash, every node could keep about 250 bytes a claim and
  still count exactly, while three nodes keep each body. Disk and bandwidth fall to less than half. It needs a new block
  version, and reads that can fail in a split.
- **Sharding by subject** fails: a derivation's ancestors cross subjects, so a shard must either hold them all or take a
  count from a peer.
- **[Expiry](expiring-claims.md)** bounds the disk, and nothing else.

Topic: Spreading claims
