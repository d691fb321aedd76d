# What the third round's speed work came to

## The problem

The aims were that a slow machine should slow only itself, at half of JetStream's CPU, and that the main job should hold on a full store. [The manual](../../docs/internals/performance.md)
gives one figure for each thing. This entry has the runs behind them, with their aims and commits, and then the figures that they replaced.

"Quiet" is a virtual machine with 32 Zen 3 vCPUs and no AVX-512 that ran nothing else. 6bb436f is 0.2.0. Several numbers in a cell are separate runs. Where 6bb436f has three, the two ran in turn.

## Beside other systems

Quiet, c904ec2. 100 nodes for 30 s, with seeds 9740 to 9742. The one later change to the product (a56bce4) is to how a slow link is named.

| | CPU a claim a node, µs | echomem's share of that | Worst node's p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| The aim | | 0.5 of JetStream: **missed** | 200: **missed** in one run | 30: **missed** |
| echomem | 42.4, 35.0, 33.6 | | 590, 199, 193 | 442, 98, 79 |
| 6bb436f | 33.0, 31.6, 32.2 | 1.28, 1.11, 1.04 | 246, 219, 231 | 53, 37, 70 |
| JetStream, fetching every 150 ms | 45.8, 37.7, 38.0 | 0.93, 0.93, 0.88 | 11,534, 3,015, 3,539 | |
| echomem at efa2702, on another such machine (one run, seed 9741) | 32.4 | | 197 | 39 |
| f35ad99, the baseline, in turn with that | 101.9 | 0.32 | 2,851 | 1,196 |

A claim was also to end cheaper than in 6bb436f, and it is dearer in every round; its p99 to a 201 is longer too. [two-trees.md](../design/two-trees.md) has the profile. A node receives 1.16 times a block's bytes, against 1.00, which meets the aim of 1.2.

The first round's host was the most disturbed: its processors waited 32 s for the host's, against 12 in the second. JetStream was slow in it too, but 6bb436f was not, so we do not put the 590 ms down to the host alone.

With waves of 150 ms (about 3cd97bc; 20 s, seeds 11 to 13), echomem took 37.5, 37.8 and 35.4 µs beside 6bb436f's 33.3, 34.1 and 31.6, at a worst p99 of 166 to 174 ms.

## A slow machine

Quiet, efa2702. `BenchmarkSlowMachine` on 60 nodes with `-calm 6s -slow 10s`, and seeds 9730 to 9732. For a twentieth, `-slow 18s`, of which the last 8 count. Every promise was kept.

| | Worst other node's p99, ms | Its p99 to a 201, ms | Refused |
| --- | --- | --- | --- |
| The aim at the root | 300: met | 100: **missed** in two runs of nine | None: met |
| Root's disk | 277, 246, 238 | 162, 39, 37 | 0 |
| Root's link | 268, 269, 270 | 259, 42, 37 | 0 |
| Root's process | 267, 254, 284 | 45, 40, 39 | 0 |
| 6bb436f, root's disk (one run, on another such machine) | 1,191 | 1,033 | 155 publishes |
| 6bb436f, root's link (the same) | 2,228 | 2,006 | 8,624 publishes |
| The aim for a twentieth | 600: met | | None: met |
| A twentieth's disks, links, processes (one run each) | 356, 189, 185 | 372, 115, 181 | 0 |

The first run of each row had a disturbed host, whose processors waited 348 s in all against 8 to 20 in the others. We did not run the other places, a killed or frozen node, or 400 nodes.

## Overload, and a thousand nodes

Quiet, efa2702, one run each. Six labs of 60 nodes ran side by side on tmpfs, each on two cores, for 20 s with seed 9750. The aims at three and ten times the best rate were 80% of it stored, a p99 of 2 s, and no read refused.
**All three are missed**, but for the rate in batches at 2,700. No count was wrong. [flow-control.md](../design/flow-control.md) has the causes, and runs beside 6bb436f, which did better with single claims.

| Offered a second | In a request | Stored a second | Share of 731, the most stored singly | Worst p99, s | Reads refused, of 1,013 |
| --- | --- | --- | --- | --- | --- |
| 600 | 1 | 592 | | 0.76 | 0 |
| 900 | 1 | 731 | | 3.5 | 9 |
| 2,700 | 1 | 225 | 31% | 16.3 | 475 |
| 9,000 | 1 | 109 | 15% | 18.9 | 919 |
| 2,700 | 100 | 928 | 127% | 5.6 | 57 |
| 9,000 | 100 | 495 | 68% | 12.2 | 161 |

1,000 nodes on tmpfs were to hold 800 a second at a worst p99 of 500 ms, in 64 MiB each. **That is missed.** At c904ec2, in one run with seed 9745, they stored 367 a second at 5.2 s and 75.8 µs, in 46 MiB on average and 102 at most.
6bb436f was overloaded on such a machine too, at 51 µs ([two-trees.md](../design/two-trees.md)).

## An hour's split

Quiet, 8ff39e1, one run: `bench/heal -minutes 60 -fill 50000 -findings 0 -seed 9720`. Four nodes with half a core each agreed after 106 s, so the aim of 50 s is **missed**. Each spent 52 s of CPU on 2.48 million claims, or 21 µs for each.
No read was refused, but the p99 to a 201 was 17 and 25 s in the two halves. 0.2.0's manual gave 85 s, on a faster processor with AVX-512; we did not run the two in turn, nor the split of two hours.

## Refills and features

Quiet, 4a63ddf. `TMPDIR=/dev/shm bin/catchup -cores 1,8`, with seeds 9701 to 9703.

| Thousands of claims a second | Now | 6bb436f | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| One core | 83, 88, 89 | 78, 76, 75 | 1.16 | 1.3: **missed** |
| Eight | 438, 407, 484 | 283, 277, 267 | 1.58 | 2: **missed** |

The other nodes' p99 during a refill was 19, 17 and 32 ms (6bb436f: 17, 38, 19).

`bench/features --runs 15`, with seeds 9711 to 9713, on 1.5 million claims. The aim was that nothing should be slower. These are medians over HTTP, in ms.

| | Now | 6bb436f |
| --- | --- | --- |
| Observe | 0.82, 0.91, 1.03 | 0.86, 0.73, 0.74 |
| Publish 1,000 | 46, 45, 51 | 48, 35, 46 |
| Read a claim | 0.36, 0.35, 0.44 | 0.32, 0.25, 0.31 |
| Status | 0.40, 0.42, 0.39 | 0.33, 0.26, 0.30 |
| Compare | 0.47, 0.41, 0.46 | 0.35, 0.32, 0.33 |
| Findings by subject | 0.47, 0.34, 0.42 | 0.52, 0.39, 0.42 |
| Explain the busiest finding | 1.01, 0.81, 0.85 | 1.18, 1.08, 1.08 |
| Search for rare words | 1.45, 1.26, 1.33 | 1.39, 1.18, 1.37 |
| Search for an absent word | 3.06, 2.52, 2.94 | 2.50, 2.19, 2.82 |

So the smallest calls take 0.05 to 0.15 ms longer, and that aim is **missed**. We did not profile it. `explain` is faster, and the rest are within the noise.

## Again, at a675af0

Quiet, in turn with 6bb436f, three runs each. The flow control now [waits for room](../design/waiting-for-room.md), and the index is [packed](../design/a-smaller-index.md).

| 100 nodes for 25 s, seeds 9820 to 9822 | CPU a claim a node, µs | echomem's share of that | Worst p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| echomem | 32.4, 33.7, 32.3 | | 197, 199, 190 | 34, 38, 40 |
| 6bb436f | 30.7, 32.2, 31.0 | 1.04 to 1.05 | 193, 223, 197 | 27, 40, 28 |
| JetStream | 37.0, 38.2, 35.8 | 0.87 to 0.90 | 2,130 to 3,932 | |

| 60 nodes on two cores, seeds 9813 to 9815 | Stored a second | Worst p99, s | Reads refused, of about 1,010 | 6bb436f: stored | p99 | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| 600 singly | 589 to 606 | 0.28 to 0.36 | | | | |
| 900 singly | 881 to 903 | 0.4 to 1.0 | 0 | | | |
| 2,700 singly | 1,063, 856, 1,021 | 2.0, 1.8, 10.5 | 0 | 719, 1,065, 1,188 | 1.9, 1.5, 2.0 | 0 |
| 9,000 singly | 142, 133, 159 | 8.0, 4.1, 5.9 | 377, 240, 189 | 188, 156, 202 | 1.8, 45, 19 | 959, 736, 212 |
| 2,700 in hundreds | 1,243, 1,208, 1,359 | 9.6, 6.2, 7.3 | 25, 32, 1 | 1,080, 1,610, 1,891 | 3.2, 1.8, 2.2 | 0 |
| 9,000 in hundreds | 852, 741, 888 | 13.5, 6.5, 15.3 | 234, 31, 376 | 648, 1,589, 841 | 46, 3.4, 13.9 | |

On a slower host, 003a04c had stored only 346 to 404 of 2,700 singly.

1,000 nodes on tmpfs held 250 claims a second at 69.9, 55.9 and 53.8 µs, with a worst p99 of 1,147, 311 and 328 ms, in 32 to 33 MiB each on average.

## Overload on the final code (c0c39e0)

Quiet, in turn with 6bb436f, seeds 9930 to 9932. Five labs of 60 nodes ran side by side, each on two cores. No count was wrong. [an-idle-second-tree.md](../design/an-idle-second-tree.md) has this code's CPU.

| Offered a second | Stored a second | Worst p99, s | Reads refused, of about 1,000 | 6bb436f: stored | p99 | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1,200 singly | 928, 1,000, 1,018 | 1.2, 1.3, 1.3 | 0 | 730, 1,165, 1,167 | 2.0, 0.9, 0.7 | 0 |
| 2,700 singly | 859, 883, 1,022 | 2.1, 4.6, 2.2 | 0 | 159, 904, 1,186 | 27, 1.5, 5.2 | 596, 0, 0 |
| 9,000 singly | 146, 84, 245 | 3.0, 2.6, 2.3 | 212, 414, 53 | no report in 75 s, 162, 403 | 21, 6.7 | 756, 84 |
| 2,700 in hundreds | 1,329, 1,512, 1,656 | 3.5, 2.7, 2.3 | 0 | 982, 1,636, 1,824 | 3.0, 1.8, 1.7 | 0 |
| 9,000 in hundreds | 970, 1,331, 1,309 | 5.0, 3.1, 3.1 | 23, 0, 0 | 655, 1,602, 1,665 | 47, 3.2, 2.6 | 851, 0, 0 |

The first round was the new machine's first work. The delay no longer runs away, but the aim of 2 s is **missed** at three and ten times, and so are the rate and the reads at 9,000 singly. In the later rounds 6bb436f stored more.

## Measured elsewhere

| Thing | Aim | Measured | Runs and commits |
| --- | --- | --- | --- |
| 800 nodes on 50 machines, steady | 250 ms: met | 233 | [real-machines.md](real-machines.md), d5bfaaa |
| With one machine slow | 400 ms: **missed** in two cases of four | 348 to 1,025 | The same |
| After a tenth are killed, frozen, cut off | 600 ms: **missed** when frozen | 531, 1,675, 254 | The same |
| Their heal of 840,000 claims | 45 s: **missed** | 57, and unequal again from 59 to 68 | The same |
| 200 nodes at ten times the peak | 500 ms, none refused: **missed** | 831, 8 refused | The same |
| Rolling an upgrade through 24 nodes | 300 ms: met | 291 | The same |
| Intake at 25 million claims in 512 MiB, beside 200 reads a second | 250 ms: met | 68, 56, 60; 6bb436f had 1,264 to 1,782 | [cold-reads.md](../design/cold-reads.md), ccc1e01 |
| A claim or a subject then | 15 ms: **missed** | 122, 27, 22 | The same |
| `explain` then | 50 ms: **missed** in one run | 136, 32, 39 | The same |
| Intake beside ten times the reads | 250 ms: **missed** in two runs | 385, 163, 257 | The same |
| Bytes on disk, beside 6bb436f | 0.6: **missed** | 0.67 with `compress`, which is off | [compressed-log.md](../design/compressed-log.md) |
| Bytes of a backlog | 0.6: met only with `compress` | 0.56 | [cost-of-a-backlog.md](../design/cost-of-a-backlog.md), 925a9b8 |
| Rebuilding an index on eight cores | 400,000 a second: met | 653, 667 and 807 thousand | [one-way-in.md](../design/one-way-in.md) |
| Opening a cold store after a kill | 5 s: met at 10 million claims | 0.8 to 2.7 s | The same |
| Collecting, for each claim taken in | | 7.6, 6.4, 7.8 µs; 6bb436f had 13 to 17 | [brief-drops.md](../design/brief-drops.md), 8d06e35 |

## The figures of 0.2.0

The manual gave these until this round. Commands and tests are named as they were then.

Unless a section says otherwise, figures are from commit 89595a9, on a virtual machine with 32 Zen 5 vCPUs, 125 GiB and one disk that ran nothing
else. Nodes are real processes on loopback. Several numbers in a cell are separate runs. The host moves CPU figures by up to half from one
hour to the next, so compare only within a table.

Commands run from the repository's root, after `go build -o bin/ ./cmd/echomem`, with `bin` on the `PATH`. `$OLD` is the program built at 9f18561,
the last release. 

### The load

`echomem load` sends seeded traffic on schedule, whatever the lab does, and times everything from the scheduled moment. It works out the right
counts itself, and checks every count that it sees, 500 findings and the final digests. No run on this page gave a wrong count.

Blocks average about 700 bytes, with a long tail to 32 KiB, from five agents a node. For 1 to 3 s in every 20, claims come at four times the
rate. Each is its own HTTP request. A node's CPU includes publishing, flushing, and serving the feed from which "counted" is timed.

### Beside other systems

100 nodes at 1,333 claims a second for a minute, in turn (d0775bd). The machine was not wholly quiet. In the third round tests ran beside the other three systems, so the shares are of the first two.

    go -C bench/peers run . --nodes 100 --rounds 3 --seed 9100 --before $OLD

| | CPU a claim a node, µs | echomem's share of that | Aim | Worst node's p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- | --- |
| **echomem** | **33.6, 29.6, 28.9** | | | **352, 190, 190** | 197, 22, 21 |
| NATS JetStream, fetching every 150 ms | 43.1, 39.3, 44.9 | 0.75-0.78 | 0.5: **missed** | 3,342, 2,884, 3,506 | |
| Lean gossipsub | 167, 164, 187 | 0.18-0.20 | 0.125: **missed** | 3,080, 3,113, 3,178 | |
| 9f18561 | 56.5, 56.2, 62.1 | 0.53-0.60 | 0.45: **missed** | 696, 532, 1,262 | 231, 193, 274 |
| f35ad99, the first working commit (one run) | 120 | 0.28 | | 4,981 | 1,409 |
| echomem without its vector verifier (one run) | 50.5 | | | 381 | 148 |
| JetStream with it (`--lend-verifier`, one run) | 33.2 | | | 5,439 | |

The aims for delay, 250 ms and 25 ms, are met in two runs and **missed** in the first.

The other systems carry the same payloads, verify each signature and write to Pebble. They take no
HTTP, never fsync, and keep no counts. Both fall seconds behind in a burst. [journal/measuring.md](measuring.md) says how they are tuned.

On a Zen 3 that ran nothing else, and has no AVX-512, with seeds 9500 to 9502 (8f131ba): echomem took 32.1, 32.9 and 32.3 µs, 9f18561 took 61.3, 51.8 and 51.4, JetStream 40.4, 39.5 and 38.8, and gossipsub 179, 178 and 173.
echomem's worst p99 was 201, 295 and 227 ms, which **misses** once. Its p99 to a 201 was 40, 166 and 86 ms, which **misses** each time.

A signature in a batch of 200 costs 1.6 to 2.1 µs with AVX-512 IFMA. On Zen 3 it costs 6.2 to 6.6 with AVX2, and 14 to 15 with the library (`go test ./claim/sig -bench Batch`).

### On real machines

800 nodes and 4,000 agents on 50 virtual machines of 7 EPYC cores, at 1,333 claims a second with bursts, retractions and a policy of expiry. One run (93d8228), with delays
from the feeds of 64 nodes. Traffic went through tunnels that use the machines' own cores, with packets of up to 60,000 bytes. Speeds differ between such machines by up to twice.

    echomem cluster init --dir lab --nodes 800 --hosts H1,H2,... --api-on-hosts     # then serve each on its host
    go run ./test/cmd/labcheck -cluster lab/cluster.json -seed 9001 -feeds 64

Machines were killed, frozen, cut off, wiped and lost power. Of 1.1 million claims no 201 was lost, and no answer was wrong. The last column is a like run on 100 machines of 8 cores (89595a9).

| Condition | Aim | 0.44 of a core a node | A core a node |
| --- | --- | --- | --- |
| Steady for a minute: the worst node's p99 to counted | 250 ms | 278: **missed** | 246 |
| The 10 s after a tenth are killed, frozen or cut off, the root among them: p99 among the rest | 600 ms | 438, 383, 261 | 232, 290, 420 |
| Equal digests after a split of 10 minutes | 20 s | 150: **missed** | 80: **missed** |
| 200 nodes at 13,333 claims a second (16 feeds): the worst node's p99 | 500 ms, none refused | 210, for 50 s | 224, for two minutes |

**Both heals were longer than the 60 s of the fifth promise.** The policy began to drop claims during each, and every node had the other side's claims after about 60 s and 38 s. In the longer one, nodes that had yet to
collect were swamped by their peers' searches, and 61 refused reads for up to 49 s. A node now limits those searches, but no heal of this size has run with that limit.

[journal/real-machines.md](real-machines.md) has the method in full.

### Many nodes on one machine

1,000 nodes, with delays from 64 of them. One run each (5bd3804). The aim of 64 MiB a node is met, and that of a worst p99 of 500 ms is **missed**.

    TMPDIR=/dev/shm echomem load --nodes 1000 --burst 1 --warmup 15s --duration 25s --seed 9202
    echomem load --nodes 1000 --rate 500 --warmup 15s --duration 40s --seed 9202

| Offered a second | Stored | Refused with 429, in all | CPU a claim a node, µs | Worst node's p99, s | Worst private memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 1,333, steady, on tmpfs | 1,333 | 12 | 19 | 0.85 | 54 |
| 500, with bursts, on the disk | 478 | 562 | 27 | 2.7 | 54 |

The machine has nothing to spare. Beside another test on eight cores, the first stored only 956 and 1,108 a second, and the second reached 3.9 s and 71 MiB.

![CPU, bytes and p99 for a node at 10, 100, 400 and 1,000 nodes](growth.svg)

The chart is one run at 500 claims a second with bursts, on Zen 3 at 2b12a68 ([growth.csv](growth.csv)). CPU for a claim falls at first, because each
node publishes less.

    TMPDIR=/dev/shm go run ./bench/growth --warmup 10s --duration 20s > journal/growth.csv
    go run ./bench/growth --draw < journal/growth.csv > journal/growth.svg

### Healing a split

A heal and a refill are bound by CPU. These ran side by side on their own cores, on tmpfs, beside one other test.

    go build -o bin/ ./bench/heal ./bench/catchup
    bin/catchup -claims 1000000 -cores 1,8,1,8,1,8      # and with -echomem $OLD -findings 0
    unshare -rn bin/heal

| | Now | 9f18561 | Aim |
| --- | --- | --- | --- |
| A wiped node on one core, thousands of claims a second | 106, 85, 92 | 39, 44, 42 | 140: **missed** |
| On eight cores | 282, 282, 300 | 198, 194, 198 | 600: **missed** |
| Four nodes with half a core each agree after an even split of 60 minutes at 1,333 a second | 85 s (one run; the load went on for the first 60) | | 60 s: **missed** |

Sixteen nodes agreed 19.0 s after a split of 10 minutes in one run, and 22.8 s in another, both on a very busy machine (`go test ./test -run TestHeal/tree -long`; the aim is 20).

The hour's heal took 41 s of each node's CPU. So 60 s is enough for a split of about 40 minutes on half a core, or 80 on a whole one (extrapolated). During a long heal nodes stay
ready, but `connected` falls, and a new claim that cites one in the backlog waits for it.

### Overload

60 nodes on two Zen 3 cores, offered twice their best rate (c18ec71).

    bench/peers/overload.sh bin/echomem 60 2 700

They stored 99%, 99% and 95% of that rate, and refused the rest with 429. The worst node's p99 was 1.4, 1.7 and 8.9 s, so the aim of 2 s is **missed** in one run of three.
At three to six times their best rate, on a disturbed host, all of 18 labs ended in agreement and 10 had a p99 within 2 s. Six of the rest had 13 to 34 s (d2fa858). One lab at about
ten times did not agree within 30 s of the load's end.

Beside 500 new watches, or 200 readers of `/roots`, another agent's publishes all got 201 at a p99 of 14 to 30 ms, and the node stayed under 230 MiB (a busy machine;
`go test ./test -run 'ManyNewWatches|ManyReadersOfRoots' -v`).

### Slow links

With two sites 80 ms apart, one link crosses between them, and p99 is 248 to 293 ms. That is 200 simulated nodes (`TestAClaimCrossesToEachSiteOnce`). Over a
delay line with 1% loss, 24 real nodes kept up with BBR and fell seconds behind with Cubic (7fe54a3).

### A full store

One node with 109 million small claims, on a busy machine (963ddb8). 200 million was not run.

    go run ./bench/store -dir D -seed 7 -millions 1,10,50,100,109

| | |
| --- | --- |
| CPU to ingest a claim, beside a store of one million | 1.38 and 1.43 times; 1.51 in a run before the last change |
| Private memory | At most 534 MiB; 760 at 200 million (extrapolated) |
| Index | 184 bytes a claim |
| Restart after a kill, cold | 3 s |
| Ingest with nothing in the page cache | 8,500 claims a second |

### Expiry

16 nodes at 1,333 claims a second keep 20,000 and take in five times as many, in turn with a lab that has no policy (Zen 3, c71bf2b). The traffic comes in episodes,
since the usual load's ancestry has no end.

    go run ./bench/expiry -keep-count 0 -times 5      # and with -all

| | With the policy | Without | Aim |
| --- | --- | --- | --- |
| Disk at rest, beside what the kept claims need | 1.12, 1.11, 1.16 | | 1.3: met |
| At its peak | 1.33, 1.34, 1.35 | | 1.3: **missed** |
| CPU a claim a node, µs | 100, 99, 106 | 86, 86, 91 | 10% more: **missed**, at 16 to 17% |
| Worst node's p99, ms | 172, 170, 172 | 170, 168, 170 | 250: met |

A lab with no policy spent the same CPU as a build with expiry cut out. The rest are single runs on a busy machine.

- **The disk does not level off while the subjects stay the same**, because a busy finding keeps every witness. Where they change (`-topics 10 -times 20`), disk and memory were level through twenty times the kept claims.
- At eleven times the kept claims, collecting added 22% (03a00dd).
- One node kept 8 million through 88 million, with `bench/store -keep` (a92b6a3). Its disk peaked at 1.19 times the need, but grew from 12 to 15 GB, and its memory from 289 to 386 MiB. 100 million kept was not run.
  Collecting cost 15 to 19 µs for each claim taken in, which adds over half to a claim's cost in a large lab (extrapolated).
- A collection that dropped 17 million of 80 million took 123 s and 593 MiB, and held no batch up for over 15 ms (2cfaef2).

An agent that publishes without pause raises its neighbours' p99 to a 201 from 11-54 ms to 74-106 ms until its burst is spent. After that it is 24-44 ms, and none of them is refused (four nodes, three runs, 8461c1a).

### Each feature through each interface

One node with 1.5 million claims, on Zen 3 (bb8f7ec). Medians of three runs, in ms; a command's includes starting its process. The searches are of 10 million claims, on a busy machine (f6bc666).

    go run ./bench/store -dir D -millions 1.5 -samples 0 -differences 0
    echomem serve --dir D/nodes/n0000 &      # and set ECHOMEM_API and ECHOMEM_TOKEN from D/cluster.json
    go run ./bench/features --echomem bin/echomem

| Feature | HTTP | Go | Command | Python | MCP | Page |
| --- | --- | --- | --- | --- | --- | --- |
| Observe | 0.5 | 0.5 | 12 | 1.2 | 2.5 | |
| Publish 1,000 | 38 | 56 | 67 | 73 | | |
| Read a claim | 0.3 | 0.3 | 12 | 1.0 | 1.8 | |
| Findings by subject, prefix or count | 0.5 | 0.5-0.6 | 12 | 1.2-1.8 | 2.5-5.5 | |
| Explain the busiest finding | 1.1 | 1.3 | 13 | 2.0 | 3.2 | |
| Compare | 0.4 | 0.4 | 12 | 1.1 | 2.7 | |
| Watch, to the first event | 1.3 | 1.2 | 13 | 2.1 | | |
| Search for a rare word | 4 | 4 | 16 | 5 | 9 | 45 |
| Search for an absent one | 12 | 12 | 24 | 13 | 15 | 27 |

Most are within a tenth of 9f18561, and MCP is faster. Python's small calls take up to 0.2 ms longer. The first `explain` of a finding of 96,000 claims after a start
takes 133 ms against 50, and later ones about 33. A cold search takes 0.6 s. On 109 million claims a search takes 0.3 to 0.9 s warm, and 4.5 s cold. A node that is never
searched pays about 0.1 µs a claim.

On four cores, 629,000 claims export in 2.1 s and restore in 12 s, and 100,000 SARIF results import in 2.2 to 2.8 s (a busy machine).

Topic: Measuring speed
