# Figures of earlier builds

This is the manual's page on performance as it stood at 2ee35f43, before it was cut down to [current figures](../../docs/internals/performance.md). Most of it was measured on the way to 0.3.0 (1a5a7f9),
which is what "this release" means below. The sections on overload, watchers and packing, and the lines on the index's size, a leaf and 46 million claims, are from later builds.

A range spans three runs, unless the text says otherwise. Shared hosts move CPU
figures by up to half from one hour to the next, so compare only within a table. [The journal](third-round-figures.md) has each run, with its commit. They were measured before this release's last fixes, which [made the index larger, and some lists slower](cost-of-the-fixes.md).

| Name below | Hardware |
| --- | --- |
| The quiet machine | A virtual machine with 32 AMD EPYC vCPUs (Zen 3, no AVX-512), 125 GiB and one disk, running nothing else. |
| A busy machine | One of the same size, shared with other work. Its delays are longer than a quiet one's. |
| 50 machines | Virtual machines of 8 EPYC cores each. Their speeds differ by up to twice. |

On one machine, nodes are real processes on loopback. Commands run from the repository's root, after this:

    go build -o bin/ ./cmd/echomem ./bench/catchup ./bench/heal
    export PATH="$PWD/bin:$PATH"

## The load

`echomem load` sends seeded traffic on schedule, whatever the lab does, and times everything from the scheduled moment. It works out the right
counts itself, and checks every count that it sees, 500 findings and the final digests.

The usual rate is 1,333 claims a second, or 80,000 a minute, and four times that for 1 to 3 s in every 20. Blocks average about 700 bytes, with a long
tail to 32 KiB, from five agents a node. Each claim is its own HTTP request. A node's CPU includes publishing, flushing and serving its feed.
Those bodies have only 8,000 words. To measure bytes, use `--text mix`: equal parts of made-up sanitizer `logs`, `scanner` messages and `prose`, whose blocks average
1,670, 460 and 770 bytes. zstd shrinks 64 KiB of their bodies 4.6, 7 and 2.6 times, as it does real ones.

*Delay* is the time from a publish until another node's feed shows the claim counted. The tables give its p99 on the worst node.

## Beside other systems

100 nodes under the usual load, on the quiet machine. `$OLD` is the program of release 0.2.0.

    go -C bench/peers run . --nodes 100 --rounds 3 --duration 25s --seed 8820 --before $OLD --systems echomem,echomem-before,jetstream-polled

| | CPU a claim a node, µs | Delay, ms | p99 to a 201, ms |
| --- | --- | --- | --- |
| **echomem** | **28-30** | **184-188** | 29-34 |
| echomem 0.2.0 | 31-32 | 197-201 | 29-37 |
| NATS JetStream, fetching every 150 ms | 35-40 | 1,700-3,200 | |

A claim costs about 0.8 of JetStream's CPU, whose row is from a second set of runs, and 0.93 of 0.2.0's. About 3 µs of that gain comes from [larger tables for signatures](../../docs/internals/architecture.md#signatures),
which a lab of over 640 agents does not get. There a claim costs about what it did in 0.2.0, which had no second tree to carry claims round [a slow machine](#a-slow-machine).

JetStream is the cheapest other system that we found. It carries the same payloads, verifies each signature and
writes to Pebble. It takes no HTTP, never fsyncs, keeps no counts, and falls seconds behind in a burst. [The journal](measuring.md) says how it is tuned.

A signature in a batch of 200 costs about 2 µs with AVX-512 IFMA, and 6.5 with AVX2, where the library takes 15 (`go test ./claim/sig -bench Batch`).

## On real machines

800 nodes and 4,000 agents on 50 machines, under the usual load with retractions and a policy of expiry. This is one run, with delays from 64 nodes.
It was made on an earlier build of this release. Traffic went through tunnels that use the machines' own cores, with packets of up to 60,000 bytes. [The journal](real-machines.md) has the method in full.

    echomem cluster init --dir lab --nodes 800 --hosts H1,H2,... --api-on-hosts     # then serve each on its host
    go run ./test/cmd/labcheck -cluster lab/cluster.json -feeds 64

| Condition | Delay on the healthy nodes, ms |
| --- | --- |
| Steady | 233 |
| A root's machine is held to 20 IOPS | 348 |
| A root's machine is held to 50 Mbit/s | 1,025 |
| An inner node's machine is held to 20 IOPS | 741 |
| An inner node's machine is held to 50 Mbit/s | 372 |
| The 10 s after a tenth of the machines are killed | 531 |
| The 10 s after a tenth are frozen | 1,675 |
| The 10 s after a tenth are cut off | 254 |

The delays in a fault vary widely from run to run. Through these faults and a power cut, no 201 was lost and no answer was wrong. Before the power cut, healthy nodes refused or left unanswered 1,109
publishes, in a run of about 600,000. Nearly all were 429s in five seconds just before a cut by the policy.

200 nodes took 13,333 claims a second for two minutes, and refused 8 (`-steady -rate 13333`). The delay was 831 ms over the whole run, and at most 205 ms after the first 20 s.

## A slow machine

60 nodes under the usual load, on tmpfs on the quiet machine. The first tree's root turns slow for 10 s. The figures are the worst other node's, from that moment on, and leave out claims that
were published on a slow node, with their descendants. Before the fault the delay is about 190 ms. [The tests' README](../../test/cmd/README.md#measuring-a-slow-machine) has the other faults and places.

    go test ./test -run '^$' -bench 'SlowMachine/(disk|link|process)/root' -benchtime 1x -nodes 60 -calm 6s -slow 10s -seed 9730 | grep ^slow

| What is slow | At the root: delay, ms | p99 to a 201, ms | At three random nodes: delay, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| The disk stalls for 0.8 s in each second | 238-277 | 37-162 | 356 | 372 |
| The link sends 8 Mbit/s | 268-270 | 37-259 | 189 | 115 |
| The process stops for 0.4 s in each 0.5 | 254-284 | 39-45 | 185 | 181 |

No other node refused a publish or a read. The last two columns are one run, without the fault's first 10 s (`twentieth` for `root`, and `-slow 18s`).

In a lab of 100, any node names a sick one within about 10 s. A slow link takes longest (`go test ./test -run NamesTheSick -long -v`, on 8 cores).

## Overload

A lab that is offered more than it can take refuses the rest with 429, and its counts stay right. Agents that publish little are served first.
`load --flood` adds a flood beside the usual traffic, which then stands for those quiet agents. Each cell is one run, at c76af9b, with 1a5a7f9 in brackets.
They ran on tmpfs, on a busy 2.1 GHz Xeon, where a second run can differ by half. `pinned` is a script that runs `taskset -c CORES echomem "$@"`.

**Four nodes on four cores,** with 4,000 agents enrolled and a flood in batches of 100. No read was refused.

    echomem load --nodes 4 --agents-per-node 1000 --echomem ./pinned --burst 1 --warmup 5s --duration 8s --watch 2 \
        --flood 10000,30000,300000 --flood-batch 100

| Offered a second | Stored a second | The flood's delay, ms | Quiet publishes refused | Their p99 to 201, ms |
| --- | --- | --- | --- | --- |
| 11,300 | 11,300 (11,300) | 48 (91) | None (none) | 32 (31) |
| 31,300 | 31,600 (26,600) | 381 (1,524) | None (21%) | 238 (901) |
| 301,000 | 25,300 (29,000) | 737 (1,393) | None (77%) | 438 (999) |

**60 nodes on two cores.** Here the refusals themselves take much of the processor.

    echomem load --nodes 60 --echomem ./pinned --rate 60 --burst 1 --warmup 5s --duration 15s --watch 6 --flood 500,1000,9000

| Offered a second | Claims in a request | Stored a second | The flood's delay, s | Quiet publishes refused | Reads refused |
| --- | --- | --- | --- | --- | --- |
| 560 | 1 | 560 (560) | 0.2 (0.2) | None (none) | None (none) |
| 1,060 | 1 | 940 (980) | 1.9 (1.4) | 0.3% (8%) | None (none) |
| 9,060 | 1 | 350 (130) | 1.4 (2.2) | 4% (98%) | 11% (37%) |
| 9,060, for five minutes | 1 | 500 | 1.2 | 0.7% | 0.3% |
| 1,060 | 100 | 1,060 (1,060) | 0.4 (0.2) | None (none) | None (none) |
| 2,060 | 100 | 1,580 (1,650) | 3.3 (1.3) | None (16%) | None (none) |
| 20,060 | 100 | 1,560 (1,120) | 3.5 (6.4) | None (94%) | 0.3% (2%) |
| 20,060, for five minutes | 100 | 890 | 4.1 | 1.4% | 1.3% |

**So crowded a lab, offered ten times its capacity, can store as little as half of what it could, and refuses some reads.** The first seconds are the worst: other short runs of single claims stored from 110 to 550, and refused up to 41% of reads.
In the long runs no node passed 69 MiB, and all agreed within a second of the last answer.

## Watchers and reads on one core

A node on one core of a busy Xeon takes half of 1,333 new claims a second and stores them all, on tmpfs, while it serves these. A watch's delay runs from the publish to the event.

| Load | Result |
| --- | --- |
| 1,000 watchers whose prefix matches few findings | p99 129-263 ms, on half of the core |
| 1,000 watchers that are each told of every claim | p99 143-188 ms, on all of it. When the machine was busiest, up to 1.2 s. |
| 1,000 watchers with mixed thresholds, and `load`'s traffic | p99 122-153 ms |
| Reads of a finding with 500 witnesses | 1,900-2,600 a second |
| The same with `witnesses=false` | 11,700-16,400 a second |

Past that, watchers wait and new claims do not. A crowd that is behind catches up slowly: 1,000 watchers were up to 4 s late after an import of 12,000 claims, and over 25 s after 40,000.
[The journal](../bugs/1013-watches-share-their-work.md) has the runs.

## Many nodes on one machine

    TMPDIR=/dev/shm echomem load --nodes 1000 --rate 600 --burst 1 --duration 12s

1,000 nodes on the quiet machine hold 600 claims a second, at 35 to 36 µs a claim a node and with a delay of 229 to 240 ms. The usual rate needs more cores.
At 250 a second, a node takes 33 MiB of private memory on average.

## Refilling a node

A wiped node fetches a million claims from two peers, on the quiet machine. The time runs from its start until it is ready.

    TMPDIR=/dev/shm catchup -cores 1,8 -seed 9701

| The node's cores | Thousands of claims a second | In 0.2.0 |
| --- | --- | --- |
| One | 83-89 | 75-78 |
| Eight | 407-484 | 267-283 |

The other nodes' delay does not rise meanwhile. At those rates 200 million claims take 40 minutes on one core and 8 on eight, if the disk keeps up (extrapolated).

## Healing a split

A heal is bound by CPU, and takes time in proportion to the claims that each side lacks. Meanwhile each node goes on covering its own side. On 200 nodes of one machine, a heal took 1.3 to 1.7 times [a node's own work](../design/where-a-heals-time-goes.md).

    TMPDIR=/dev/shm unshare -rn heal -minutes 60 -fill 50000 -findings 0 -seed 9720      # needs 17 GB there

| Split | Time to equal digests, in one run |
| --- | --- |
| An hour of the usual load: four nodes with half a core each, on the quiet machine (the command above) | 106 s, with the load going on for the first 60. Each node spent 52 s of CPU, and none refused a read. |
| 840,000 claims, or ten minutes of it: 800 nodes [on 50 machines](#on-real-machines), under a policy | 57 s. The policy then made a cut, and digests differed again from 59 s to 68 s. |

A policy adds little: 160 nodes on four cores of a busy machine took 0.99 to 1.12 times as long when it came due in the heal ([method](../design/expiry-by-cuts.md)).

So **the 60 s of the fifth promise cover a split of about half an hour on half a core**, or an hour on a whole one (extrapolated from the four nodes). At 800 nodes they cover about ten minutes.

## Slow links

Each tree has one link between two distant sites, so a claim's block crosses about once (`TestAClaimCrossesToEachSiteOnce`, on 200 simulated nodes).
Over a long link with 1% loss, TCP keeps up with the usual load under BBR, and falls seconds behind under Cubic. [The journal](../design/lossy-links.md) has that trial, which was of an earlier protocol.

## A full store

One node with 25 million claims has 512 MiB, two cores and a disk held to 3,000 IOPS. It takes in 1,333 small claims a second, and serves skewed reads over HTTP. The machine had six EPYC cores, and ran nothing else.

    go run ./bench/store -dir D -seed 20311 -millions 25 -trusted -samples 0
    go run ./bench/store -dir D -seed 20311 -millions 25 -samples 0 -serve 200,200,2000 -phase 12s -each 400    # as root

| p99, ms | At 200 reads a second | The first 12 s after a cold start | At 2,000, of which four in five are refused |
| --- | --- | --- | --- |
| Taking in a wave of claims | 18-23 | 24-40 | 114-130 |
| Reading a claim or a subject | 6-10 | 10-13 | |
| `explain` | 11-18 | 17-30 | |

The node makes about 2,100 disk reads a second, so it has little to spare: about 3 for a claim, 4 for a subject and 14 for an explanation. This disk answers in under a millisecond, and a slower one lengthens every figure.
The index takes about 128 bytes for each of `load`'s claims (`bench/anatomy -fill 5000000`, which shows each part). The largest store that was tried is 52 million claims in 2 GiB, [with an earlier index](../design/cold-reads.md#where-it-ended). It kept up too.

At 13,333 claims a second, a leaf with 25 million claims and 4,000 signers spends 24 µs on each, where 1a5a7f9 spent 22 (`bench/store -leaf`, [one quiet run](a-leaf-with-a-large-store.md)).

After a kill under that load, with an empty page cache, the node is ready in 1.3 to 3.1 s (`-kills 5`).
An index rebuilds at 650,000 to 810,000 claims a second on eight cores of the quiet machine (`bench/ingest`, with a million claims).

## Packing

From feature level 3, claims are stored and sent packed. These figures are for `load`'s made-up `--text mix`, from three alternating runs with half a million claims, on an EPYC without AVX-512.

| | 1a5a7f9 | Packed |
| --- | --- | --- |
| Bytes of log a claim | 960 | 320 |
| A refill over 500 Mbit/s, s | 8.2 | 3.1 to 3.2 |
| On a fast network, with one core | 7.3 to 8.2 | 8.9 to 10.2 |
| With eight | 1.6 to 1.9 | 2.0 to 2.2 |
| An export over HTTP | 2.6 to 3.2 | 2.4 to 2.8 |

Unpacking costs each node about 2 µs a claim, and packing costs a root or a busy publisher about 30. In a new lab of 100 nodes, each receives 0.5 bytes for a byte of a block, against 1.2 plain.
A claim that came plain, as in an older log, is packed in the background for about 44 µs, on a fifth of a core unless that falls behind. See [the journal](../design/packing-once.md).

## Expiry

One store keeps 250,000 of 2.75 million claims of 700 bytes, on two cores of the quiet machine.

    go run ./bench/store -dir D -cores 2 -trusted -large -keep 0.25 -keep-count 0 -millions 1,2.75 -samples 50 -copy D2

| | |
| --- | --- |
| CPU to collect, for each claim taken in | 6-8 µs |
| Disk at rest, beside what the kept claims need | 1.1 times |
| At its peak | 1.5 times, and more for small claims |

The rest are single runs on a busy machine.

- Three nodes with 20 million claims each took 15 s to prepare a cut of 2.6 million, under load. They stayed ready and refused no read, and the delay was 152 ms
  (`bench/store -agents 1333 -cores 4 -trusted -millions 20 -samples 0 -keep-count 0 -cut 0.25 -cut-for 120s`).
- Where subjects change, disk and memory stay level through twenty times the kept claims (`go run ./bench/expiry -nodes 4 -keep-count 0 -topics 10 -times 20`).
- **The disk does not level off while the subjects stay the same**, because a busy finding keeps every witness.

## Each feature through each interface

One node with 1.5 million claims, on the quiet machine. Times are medians in ms, and a command's includes starting its process.

    go run ./bench/store -dir D -seed 9710 -millions 1.5 -trusted -samples 0 -differences 0
    echomem serve --dir D/nodes/n0000 &      # and set ECHOMEM_API and ECHOMEM_TOKEN from D/cluster.json
    go run ./bench/features --runs 15 --seed 9711

| Feature | HTTP | Go | Command | Python | MCP |
| --- | --- | --- | --- | --- | --- |
| Observe | 0.9 | 1.0 | 13 | 1.8 | 3.3 |
| Resolve | 0.9 | 0.9 | 13 | 1.8 | 2.7 |
| Publish 1,000 | 46 | 64 | 82 | 86 | |
| Read a claim | 0.4 | 0.4 | 12 | 0.9 | 2.0 |
| Findings by subject | 0.4 | 0.4 | 11 | 1.1 | 3.0 |
| Findings by count | 0.6 | 0.6 | 13 | 1.9 | 5.9 |
| Explain the busiest finding | 0.9 | 1.0 | 13 | 2.0 | 3.2 |
| Compare | 0.5 | 0.4 | 11 | 1.1 | 3.1 |
| Watch, to the first event | 0.6 | 0.6 | 13 | 1.5 | |
| Search for rare words | 1.3 | 1.3 | 13 | 2.1 | 3.6 |
| Search for an absent word | 2.9 | 2.8 | 14 | 3.3 | 4.1 |

Searches and lists by count grow with the store. At 46 million claims, on a busy machine, a word takes 5 to 25 ms, the start of a hash 110, and a page by count up to 70.

On four cores of a busy machine, 200,000 claims take about 1 s to `export`, 5 s to `restore` and 2 s to `verify`.

Topic: Measuring speed
