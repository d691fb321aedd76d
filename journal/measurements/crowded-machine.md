# A thousand nodes on one machine

## What broke

**Starting ran the machine out of threads.** A node on a loopback address dials from it, and Go binds that address
with port 0 before it connects. Something else had used up the ephemeral ports, each `bind` spun in the kernel (94% of the
profile), and every waiting dial held a thread. The port is now chosen on connecting (e6e3d65).

**The first runs collapsed.** At 500 claims a second the p99 was 43 s and a claim cost 138 µs. Profiles of such runs had
15% in reconciling, 10% in checking pulled blocks and 4% in handshakes: once the tree lags by 2 s, repair fetches what is
only late. So we blamed the protocol, and were mostly wrong about the cause.

All runs are single, 1,000 nodes at 500 a second, on a machine with 32 vCPUs that ran nothing else. The trials were
commits beside main; 43d614b has their longer waves.

| Waves | Stores | Machine's memory | Also | CPU, µs | p99 / worst node's, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 150 ms (5d4f5f6) | disk | untouched | | 138 | 43,000 / 48,000 | 21,000 |
| 300 ms (trial) | disk | used before | 3 s of warm-up | 72 | 17,000 / 19,000 | 14,000 |
| 300 ms (trial) | disk | untouched | rounds skip 8 s | 82 | 15,000 / 18,000 | 1,700 |
| 150 ms (eff02a8) | disk | touched | | 54 | 3,600 / 3,900 | 2,000 |
| 150 ms (eff02a8) | tmpfs | touched | two runs | 49, 50 | 909 / 1,065; 934 / 1,556 | 471, 442 |
| 300 ms (trial) | tmpfs | used before | rounds skip 8 s | 44 | 705 / 811 | 124 |
| 300 ms (trial) | tmpfs | used before | | 46 | 746 / 852 | 129 |
| 300 ms (0919da2) | tmpfs | touched | the hypervisor was contended | 52 | about 1,030 / 1,278 | not recorded |

In the first run the nodes had not agreed 15 s after the load, which is all that we waited, so it failed its checks.
With untouched memory a third of all CPU was the kernel's, against under a tenth later; we take that to be the hypervisor
supplying pages. The one disk, at 400 MB a second, is the other cause. Repair only deepens a hole that these dig.

## Choices

- **Longer waves on a crowded host: kept** (43d614b). They grow to 300 ms once the top's own host carries over 250,000
  claims a second times nodes, which no lab of separate machines reaches. The evidence is thin: about 8% less CPU and a
  much shorter wait for a 201 in two runs, no gain in a third, on different machines and not alternated, and with
  a rising warm-up that the 150 ms runs lacked.
- **Leaving 8 s and not 2 to the tree, in rounds within it: dropped.** It changed nothing here, nor on 16 overloaded nodes,
  where gaps and not rounds start the pulls.
- **A warm-up that rises** (0919da2). A cold node expands each of 5,000 keys once, and grows its heap.

## A second try

A cheaper claim, a Confirm that no longer overtakes it ([publishing-under-load.md](../design/publishing-under-load.md)) and merging the
waves that queue at a late node (08562dd) came first. Then these trials, beside main: 1,000 nodes at 500 a second on tmpfs, for
12 s after 15 s of warm-up, seeds 71 to 73, on a quiet host. The first three rows were alternated, and then the last two.

| | CPU, µs | Worst node's p99, ms | p99 to a 201, ms | Worst memory, MiB |
| --- | --- | --- | --- | --- |
| Waves of 300 ms | 45, 43, 46 | 705, 631, 1,081 | 75, 227, 141 | 58, 59, 56 |
| `GOMAXPROCS=1` | 42, 44, 45 | 664, 1,049, 1,016 | 172, 332, 422 | 61, 59, 55 |
| That, and waves of 200 ms | 44, 48, 46 | 868, 893, 1,098 | 340, 414, 582 | 56, 59, 54 |
| **Waves of 300 ms that a burst cuts short** (34e66c3) | 46, 44, 43 | 737, 655, 598 | 68, 70, 92 | 53, 56, 55 |
| That, and each node's first commit of its index at a random moment | 45, 43, 45 | 565, 745, 565 | 53, 73, 71 | 51, 53, 52 |

- **Cutting a wave short: kept**, on crowded hosts alone. A machine that is nearly full cannot make up for idling while a burst
  gathers. On 100 nodes it lowered the worst p99 from 203-227 ms to 188-195, but the p99 to a 201 was 16-25 ms against 12-18.
- **Staggered commits: dropped.** The gain is within the noise, and on 100 nodes the p99 to a 201 was 18-35 ms.
- **Shorter waves throughout are worse.** Signatures cost more in small batches, and they are 45% of such a node.
- With the host taking a fifth of the processors' time, single runs gave 1.2 to 8.8 s, and told the variants apart no better than
  chance. One of them, without merging, was no worse than its neighbour with it.

## Still missed

At 44 µs the machine takes about 700 claims a second, and a burst brings 1,360 for 200 ms. That leaves a queue of about 190 ms
on top of a wave of 300, so 500 ms needs a cheaper claim. Before this try, 800 nodes filled the machine at 800 a second; 1,333
would need 28 µs a claim.

At a4fda62 the worst node's p99 was 983, 680 and 721 ms on a shared host, against 1,458, 991 and 942 for fffca9b in turn with it. Three
more runs there gave 1,049, 713 and 868. A quiet host gave 582 to 705 at 34 to 41 µs, so even a claim a fifth cheaper is not enough.

That quiet host did take 1,333 a second on 800 nodes, at 26 to 29 µs: longer queues make larger batches, so the cost falls as the
machine fills. We had guessed from the cost at 800 a second that it could not. It is the very limit. One run of 12 s and three of 30 s had a worst
p99 of 1.9 to 4.8 s, and one of those ended with its delay still rising. A run at 1,100 just before them was no better (3.8 s), and
refused six claims.

Topic: Measuring speed
