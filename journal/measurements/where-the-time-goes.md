# Where the time goes

**At a steady rate the machines mostly wait, and a few starved ones make the tail. In a burst the cores are full, and the lab falls seconds behind.** A claim reaches half of 1,000 nodes in 100 ms and all in 635, against a limit of 3.
It costs a node 42 µs, against 4. No answer was wrong.

## The question

Written before the run. The main job: an agent publishes a claim, and every node holds it, verified, and gives the exact count.
At full size that is 1,000 nodes with a quarter of a core each, and 1,333 claims a second from 4,000 agents.

**How far is that from the hardware's limit, and is the rest computing, sending, the disk, waiting, or a slow few?** And does the lab still collapse when a tenth of it is killed and restarted?

One machine of 32 cores cannot say: it has an eighth of the cores, one page cache, and no network. [The last run of this size](a-thousand-nodes.md) took no such measurements.
The smallest cluster that can is 32 machines of 8 cores, with one more for each checked load.

## The runs

Commit 368de7ea, at full size: 32 virtual machines of 8 cores (AMD EPYC, AVX-512), in three zones with no added delay. Nothing expired. Each run had a fresh lab, and `labcheck` with 200 rounds of reads a second, 32 feeds and 12 watches.
**Its checker found every promise kept in all three**, and all 1,000 digests were equal. Each figure is from one run. All of it took 72 core-hours.

| Run | Load | Claims held |
| --- | --- | --- |
| Steady | 120 s at 1,333 a second | 158,858 |
| Bursts | 150 s at that mean. A tenth of the time is at four times the rate, and bodies have a long tail. This is `labcheck`'s usual load. | 186,882 |
| Kill | 130 s, steady | 170,156 |

## The table

A pair is the typical claim and the slowest 1% (p50; p99), from when it was sent. Three figures are when half, 90% and all of the nodes had finished.

| | Limit | Steady | Bursts |
| --- | --- | --- | --- |
| **Time** | | | |
| Start until ready, s; `found` ran at about 1.4 | Not counted | 2.6, 2.7, 2.8 | 4.9, 5.1, 5.4 |
| A claim's 201, ms | 6 | 37; 439 | 32; 1,209 |
| Counted on the first node, ms | 2 | 25; 173 | 39; 861 |
| On half of the nodes | 3 | **100**; 270 | 784; 5,227 |
| On 90% | 3 | 158; 339 | 1,233; 9,033 |
| On all | 3 | **635**; 2,898 | 4,647; 20,063 |
| The long tail, from 90% to all | 0 | 466; 2,642 | 2,901; 18,020 |
| From the last publish to each node's last claim, ms | 3 | 339, 416, 539 | 429, 508, 771 |
| Until `labcheck` saw equal digests, s | | 1.6 | 1.2 |
| Publishes refused with 429; reads refused | 0; 0 | 6; 0 | 24,574, or 11%; 870 |
| **The mean machine's cores** | | | **Within the bursts** |
| Running nodes | 2.1%; 7.4% in a burst | 22% | 58% |
| Running the kernel's other work, tunnels and the probe | | 7% | 10% |
| Withheld by the host (steal); on the worst machine | | 14%; 48% | 11%; 37% |
| Idle, with a thread waiting for the disk | | 3% | 4% |
| Idle, waiting for claims | | **53%** | 17% |
| Threads waiting for a core, on each machine | | 2 | **25** |
| Sent to other machines, MB/s | | 22 | 75 |
| Written, MB/s; flushes a second | | 32; 358 | 60; 578 |
| **One node, ms in each second: running; waiting for a core** | | | |
| The median leaf | 5.4; 0 | 49; 32 | 124; 592 |
| The median inner node | | 67; 46 | 223; 1,236 |
| The first root | | 356; 124 | 320; 1,958 |
| CPU for a claim, µs: all nodes' mean; a leaf; the first root | 4.0 | **42**; 36; 265 | |
| **A profile's shares of CPU** | | **64 leaves** | **The first root** (both steady) |
| Index and counts | | **29%** | 9% |
| Signatures | | 13% | 12% |
| The protocol | | 11% | **23%** |
| Sending and receiving: sockets and TLS | | 5% | 14% |
| Packing and unpacking | | 7% | 12% |
| Writes and flushes | | 8% | 9% |
| The rest of the store | | 8% | 8% |
| The API; a third of a leaf's is status calls, mostly the probe's | | 7% | 1% |
| Go's collector and scheduler | | 12% | 13% |

### How the limit was counted

Each machine was measured while idle. The median one checked a signature in 4.0 µs (3.0 to 5.9; `BenchmarkBatch`, 5,000 keys), flushed 4 KiB in 0.35 ms (0.21 to 0.58), and had a round trip of 2.9 ms to the others (2.0 to 5.1).

- **A 201** needs a round trip from the agent, one to a keeper, and a flush: 6 ms.
- **Spreading** needs half a trip from the agent, half a trip straight to each machine, and a flush: 3 ms. Our tree's seven hops would need 10.
- **CPU** is one signature on each node, and nothing else: 1,000 × 1,333 × 4.0 µs is 5.4 of the 256 cores. No real node could reach that, and the checks are this cheap only in batches, which take time to fill.

## Why the last were last

- **Up to the 90%, a claim mostly waits.** At the median the first root showed it after 61 ms, and the three levels below after 98, 102 and 105. So depth costs little. Waves reached a node every 59 ms. We did not trace single claims through each wait.
- **The tail is slower machines.** Four of the 32 held the last node for 82% of the steady run's claims. Their hosts withheld 39, 27, 24 and 19% of their cores, against a mean of 15. While the worst machine lost 59% or more, a claim took 1.1 to 2.2 s to reach all, and at 45% or less, 0.2 to 0.5 s.
  Steal is not all of it: a machine that lost 31% was last for only 2%.
- **Some had more work.** The four nodes with three watches each ran 279 to 473 ms in a second, six to ten times a leaf. The fourth of the slow machines had one. The second had the second root, and published half of the slowest 1% of the 201s.
- **In a burst all are short of cores, and then do more work.** Over that run a leaf received 842 bytes for a claim, against 526, and nodes took 3,161 new uplinks, against 425. Longer bodies explain an unknown part of the bytes. With every feed open, the lab took about 20 s to recover from a burst of 4 s, and once 587 nodes were not ready.

## A tenth are killed

Three machines with 93 nodes, the first root among them, were killed for 12 s. **The lab did not collapse.** The other 907 stayed ready, and refused nothing for 40 s.
The p99 until a claim counted, over the followed nodes, was 705 ms before, 691 meanwhile and 875 in the 30 s after the restart. On the worst node it was 1.5, 1.2 and 2.0 s, so the target of 600 ms is missed even before the kill.
Half, 90% and all of the 93 were ready 6.3, 8.8 and 9.6 s after their restart. [The earlier kill](a-thousand-nodes.md) gave 34 s, but it met a burst, and this one did not. Over half of the cores were idle here, so this says nothing of a busier lab.

**Later one machine fell behind, and stayed so until the load ended.** It had not been killed. It had the second root, and its host withheld 54% of its cores. 29 of its 32 nodes stopped being ready, and it gave all 797 of the run's 429s.
Its median node ran 123 ms in a second, twice the lab's median leaf. That looks like [bug 8350](../bugs/8350-slow-jobs-still-make-more-pulls.md), but we did not count its pulls.

## What this chooses

1. **Give each node less to do in a burst**, since only that loses seconds and refuses calls on sound machines. Begin with the work that lateness adds, and then a leaf's index and counts, which cost twice its signatures.
2. **Keep a starved machine from doing more**, and move roots off it. That is the steady tail, which is three quarters of the time to reach all.
3. **Make watches and feeds cheaper.** A feed on every node raised the flushes from 358 to 986 a second, and the nodes' CPU from 22 to 27%.
4. **Only then shorten the waits for waves.** They hold the typical claim, but shorter ones cost the CPU that bursts lack.

## How far to trust it

- **Measuring the spread slows it.** A probe on each machine followed every node's feed in the last 55 and 69 s, and timed one claim in 16: 4,346 and 4,768 that got a 201. The rows of CPU, bytes and flushes are from before that.
  In the steady run `labcheck`'s own median stayed between 78 and 142 ms throughout. **The bursts' times and refusals are worse for it**: before the feeds, the first two bursts gave a p99 of 8.1 and 3.8 s, and there were about 4,200 429s in 80 s. Only 949 nodes' feeds opened in that run.
- **The steady run's client was starved too**: its host withheld 53%, which adds to every time. The median 201 was 19 ms in the kill's run, whose client lost 33%, and 11 ms at 900 a second between bursts, with 6%.
- Traffic went through tunnels on the same cores. Each machine's clock was corrected by the client's, and drifted up to 8 ms in a run.
- Machines' shares are from `/proc/stat`, and nodes' from each thread's `schedstat`, whose waits add up over threads. The bursts' column has 10 s, at 4,728 publishes a second. The profiles are of 50 s.
- Expiry, large stores, distant zones and higher rates were not tried.

[The probe and the scripts that sum it up](where-the-time-goes.patch) ran beside `bench/machines`.

Topic: Measuring speed
