# 002. A peer that lacked nothing received 123,845 bytes

Found by CI, in `TestAPausedNodeCatchesUpFirst`, which allows 100,000. It failed in 10 runs of 36 on a crowded machine, with up to 170,006.

## Cause

The test was wrong. It publishes 5,000 claims while a node is paused, waits until the other three have equal digests, reads one's `bytes_received`, and resumes the node.
But each end of a tree link also names every claim of its log, 16 bytes each, with its next heartbeat. Those names may come up to 700 ms after the digests agree, and were billed to the resumed node.

To tell the two apart we waited 2 s before resuming, and read the counter every 250 ms, 32 times:

| Bytes received | Least | Most |
| --- | --- | --- |
| In the 500 ms after the digests agreed, with the node still paused | 291 | 98,869 |
| In the 500 ms after it was resumed | 808 | 48,876 |

Some 40,000 of the second row are the node's own request for 5,000 blocks, when it picks that peer. Nothing went round again.

My first guess, from reading, was a fault of the product: that the first 4,096 claims of the backlog passed for a small pull and were named up both trees. The second row rules that out.

## Fix

The test takes its first reading once the peer has had a second of nothing but heartbeats. Its limit, workload and pause are as they were, and it passed 64 runs of 64. The product is unchanged, so there is no cost.

Topic: The mesh
