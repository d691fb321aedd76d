# Figures beside the third release

This is the manual's page on performance as it stood at ab29c259, before its comparisons with 0.3.0 and its older figures were taken out. [The manual](../../docs/internals/performance.md) has the current ones.

Each figure names its commit. "Near" a commit means that the exact build was not noted, and that commit recorded the result. **Figures in brackets are for release 0.3.0 (1a5a7f9).**
A range spans three runs, made in turn with 0.3.0's. Shared hosts move CPU figures by up to half, so compare only within a table.

Unless a section says otherwise, nodes are real processes on one virtual machine with 32 AMD EPYC vCPUs (Zen 3, no AVX-512), on loopback and tmpfs. A real disk makes a 201 slower.
Commands run from the repository's root, after `go build -o bin/ ./cmd/echomem`.

`echomem load` sends seeded traffic on schedule, whatever the lab does, and checks the counts. The usual load is 1,333 claims a second of about 700 bytes, one to a request, with bursts of four times that.
*Delay* is the time from a publish until another node has counted it, at p99 on the worst node. *CPU* is for one claim on one node.

## What is slower than 0.3.0

Claims spread in half the time and take a third of the log, and an overloaded lab goes on serving quiet agents. In return:

- **A live claim costs about 1.3 times the CPU** [on 100 nodes](#beside-other-systems), for shorter waves and packing, and 1.1 times on [a busy leaf with a large store](#a-large-store).
- **A [refill](#packing) on a fast network takes up to an eighth longer.** [Heals](#healing-a-split) were slower too, when last measured.
- On 100 nodes a 201 can come later at p99.
- Some reads of [a large store](#a-large-store) take twice as long or more.
- A [flooded](#overload) node takes more memory.
- Where many nodes share each core, [a slow root](#a-slow-machine) delays claims for longer.

## Beside other systems

**echomem no longer costs less CPU than NATS JetStream.** It takes 1.0 to 1.1 times as much, or 1.5 times if JetStream borrows its signature verifier. JetStream falls seconds behind in a burst.

Here 100 nodes that hold 300,000 claims take the usual load (40d9b9e6, [runs](an-honest-headline.md)). *In all* runs from the warm-up until the stores are closed, so it includes packing, merging and checking that were put off.

    TMPDIR=/dev/shm go -C bench/peers run . --nodes 100 --rounds 3 --duration 20s --text mix \
        --preload 300000 --systems echomem,jetstream-polled,jetstream-lent

| | CPU in all, µs | During the traffic | Delay, ms | Disk, bytes a claim |
| --- | --- | --- | --- | --- |
| **echomem** | 47-48 | 42-43 | 98-110 | 456-465, with the index |
| JetStream with S2 compression, fetching every 150 ms | 42-47 | 37-40 | 2,064-2,753 | 477-480 on the broker |
| The same with echomem's verifier | 31-33 | 26-27 | 1,507-2,621 | The same |

JetStream is the cheapest other system that [we tried](measuring.md). Its nodes carry the same payloads, verify each signature and write to Pebble, at 665 bytes a claim. They take no HTTP, never fsync and keep no counts.

With AVX-512 we estimate ratios of 1.0 and 1.6. On 16 nodes and a busy Xeon with it, they were about 2 and 2.9.

Earlier builds ran in a second set, with `--before PROGRAM --preload 200000 --systems echomem,echomem-before`.

| | CPU in all, µs | During the traffic | Delay, ms | Disk, bytes a claim | Median to a 201, ms |
| --- | --- | --- | --- | --- | --- |
| **echomem at 193c6eae** | 43-47 | 38-42 | 90-117 | 468-477 | 3.9-4.8 |
| 0.3.0 | 33-36 | 28-30 | 184-188 | 1,156 | 5.6-6.1 |
| The first working build, f35ad99, on empty stores | 86-102 | 81-99 | 1,049-3,736 | 1,086-1,111 | 3.9-17 |

With huge pages, on 30,000 claims, CPU during the traffic was 36-47 µs (29-36), the delay 86-92 ms (186-195) and the median 201 3.5-3.9 ms (5.7-6.4) (d0ef7a72, [method](the-limits-of-the-live-path.md)).

1,000 nodes on the one machine were offered a steady 800 claims a second, and refused none, at 32 to 34 µs. That is at the edge: the delay was 410 ms in one run and 1,524 in the other (near cf05e5e6, [runs](what-the-mesh-costs.md)).

## Overload

A lab that is offered more than it can take refuses the rest with 429. Here six nodes have a core each, and each rate lasts 7 s (033a2c1b, [runs](../design/what-a-flood-of-publishes-costs.md)).
The host withheld CPU in half of the runs.

    bench/capacity/run.sh bin/echomem --duration 7s --flood 18000,22000,27000
    bench/capacity/run.sh bin/echomem --duration 7s --flood 30000,38000,45000 --flood-batch 100

| Offered a second | Stored a second, thousands | Delay, ms |
| --- | --- | --- |
| 18,000 singly | 18.0-18.2 (17.0-18.1) | 145-307 (158-369) |
| 22,000 singly | 21.8-21.9 (20.4-21.6) | 227-328 (227-463) |
| 27,000 singly | 24.6-25.6 (22.8-23.6) | 319-430 (328-369) |
| 30,000 in batches of 100 | 30.0-30.1 (24.2-30.0) | 150-221 (166-2,228) |
| 38,000 in batches | 36.5-38.2 (27.3-37.0) | 223-414 (426-2,425) |
| 45,000 in batches | 31.8-37.6 (33.1-35.3) | 1,294-4,129 (1,311-2,015) |

Flooded with single claims, the worst node took 187-244 MiB (119-195).

These labs were offered up to ten times their capacity, beside agents that publish little (5d57a277, [runs](../design/cheap-refusals.md)). The method is `echomem load --flood`, with the nodes under `taskset`.

| Lab | Offered a second | Stored a second | The flood's delay, s | Quiet publishes refused | Reads refused |
| --- | --- | --- | --- | --- | --- |
| 60 nodes on two cores, 15 s | 900 singly | 717-914 (711-749) | 0.6-2.9 (0.3-1.2) | 0.1-3% (14-22%) | None (none) |
| The same | 9,000 singly | 462-813 (23-137) | 1.1-1.6 (2.4-2.8) | 0-0.7% (95-100%) | None (0.4-58%) |
| Four nodes on four cores, 8 s | 300,000 in batches | 26,100-32,300 (22,600-29,100) | 0.3-0.4 (1.4-1.7) | None (about 75%) | None (none) |

Beside that last flood on six nodes, a quiet agent's 201 takes 356-397 ms at p99 (bb752b82, [runs](../design/short-queues-in-a-flood.md)).
Beside single claims on four, it takes 376-598 ms (4b02af00, [runs](../design/where-a-quiet-publish-waits.md)).
One core serves 1,000 watchers in 156-210 ms, or 0.3-3.9 s if each gets every claim. It answers 6,700-11,700 reads a second with `witnesses=false`.

## A slow machine

60 nodes on eight cores take a steady 1,000 claims a second, while some are sent SIGSTOP or SIGKILL. The delay is the other nodes', over the fault's first 10 s (near cf05e5e6, [runs](../design/when-both-roots-fall-silent.md)). A single figure is one run.

    bin/echomem load --dir LAB --faulty NODES --rate 1000 --burst 1 --reads 0 --warmup 3s --duration 10s

| Fault | Delay, ms |
| --- | --- |
| An inner node stops for 0.4 s in each 0.5 | 137 |
| The first root does | 217 |
| Both roots are killed | 295 |
| Both roots freeze | 614-680 (1,671) |

In a simulated lab whose nodes share few cores, a slow first root gives 374-535 ms, where it used to give under 300.
[Another benchmark](../../test/cmd/README.md#measuring-a-slow-machine) slows a disk or a link.

## Packing

Claims are stored and sent compressed. These figures are for half a million claims of `load --text mix`: made-up sanitizer logs, scanner messages and prose, which compress as real ones do
(near f4f8507f, [runs](the-store-against-its-targets.md)). A *refill* is a wiped node's time from its start until it is ready.

    bench/upkeep/run.sh bin/echomem /dev/shm/lab

| | Now (0.3.0) |
| --- | --- |
| Bytes a claim, with the index | 438 (1,132) |
| A refill on one core, s | 7.5-10.6 (7.6-8.5) |
| On eight, s | 1.8-2.1 (1.5-1.8) |
| Its CPU, µs | 22-25 (19-22) |
| CPU of `verify`, µs | 27-29 (44-48) |
| A restore on eight cores, s | 4.9-5.0, with 2 waiting for absent peers |

Over 500 Mbit/s a refill takes 3.1-3.2 s (8.2; near 68b49cf4, [runs](../design/packing-once.md)). At 5 million, `bench/anatomy` gives 457 bytes a claim, or 422 with `load`'s default text.

## A large store

A leaf with 25 million claims and 4,000 signers takes 13,333 claims a second at 24 µs (22). That is one run of `bench/store -leaf` at d8a24fca ([method](a-leaf-with-a-large-store.md)).

One node grew to 160 million small claims, at 254 bytes and 28 µs each, in 575 MiB. It opened in 4.4 s after a kill. A cold read of a claim took 0.4 ms, and the slowest search 955.
**In 1 GiB with 3,000 IOPS such a node barely carries the usual load, and not through a cut.** Its p99 delay was 0.3-0.7 s once warm, and 2-7 s while it marked, which had not ended after nine minutes.
It was ready 6-7 s after a cold start. That is `bench/store -serve -retain`, as in `bench/size/run.sh`, on a machine with a load of 90 to 230 ([runs](a-cut-of-160-million-claims.md)). 200 million claims have not been tried.

At 5 million, a warm read of a claim takes 50 µs (25), and a cold search for seven hex digits 43 ms (18).

## Similar crashes

On three generated sets of 240 bugs, `similar` put the right one first for 73-80% of the crashes with a new subject, and in the top five for 86-90%. It was sure and right for 45-48%, sure and wrong for 5-8%, and sure about 5-8% of unknown bugs.
With 15 million claims in memory it answers in 12 ms, or up to 240 for a very large finding. Where a quarter of the claims start a finding, it costs a claim 0.9 µs and 13 bytes ([runs](../design/finding-similar-crashes.md)).

## On real machines

1,000 nodes took the usual load from [labcheck](../../docs/internals/checking.md#checking-a-real-lab) on 32 virtual machines of eight cores (4b02af00, [one run](a-thousand-nodes.md)). **A quarter of a core each was too little.**

| Condition | Delay on the healthy nodes, s |
| --- | --- |
| No fault | 0.4-1.7 |
| Expiry during a burst | 15 |
| One machine is held to 20 IOPS, or 50 Mbit/s | 1.5, 1.0 |
| The first root's is | 17, 4.6 |
| A tenth are cut off, killed or frozen | 7.9, 34, 1.1 |

Nothing expired during the faults. No 201 was lost and no answer was wrong, but thousands of requests were refused.

At a steady 1,333 claims a second, the typical claim reached half of such a lab in 100 ms and all of it in 635, at 42 µs on each node. Bursts still filled the cores, and took seconds.
Killing a tenth under the steady load left the worst other node's delay at 2.0 s, against 1.5 before (368de7ea, [one run of each](where-the-time-goes.md)).

## Healing a split

A heal is bound by CPU, and takes time in proportion to the claims that each side lacks, so **a long split outlasts the fifth promise's 60 s**.

After a split that held ten minutes' claims, those 1,000 nodes agreed in 138 s. Expiry then parted them again until 209 s. Before 0.3.0, 800 nodes with half a core each took 57 s (d5bfaaa, [one run](real-machines.md)).

With the first build that packed claims, [200 nodes](../design/where-a-heals-time-goes.md) healed in 24-38 s, against 16-23 just before (near c82bf8e3).

## Figures from older builds

**Nothing below has been measured again on this release's final code.** [The journal](figures-of-earlier-builds.md) has the commands and further figures.

### Slow links

Over a long link with 1% loss, TCP kept up with the usual load under BBR, and fell seconds behind under Cubic ([a trial](../design/lossy-links.md) of 7fe54a3, an earlier protocol). So nodes ask for BBR, which needs the `tcp_bbr` module.

### Expiry

One store kept 250,000 of 2.75 million claims, on two cores (`bench/store -keep 0.25`, at 8d06e35, from before 0.3.0). Dropping the rest cost 6-8 µs for each claim taken in.
The disk held 1.1 times what the kept claims need, and 1.5 times at its peak, or more with small claims.

A node's first cut takes about 5 µs for each claim that it holds. Later ones take 2-3, or about 15 under `--total` (`bench/cuts`, up to 2 million claims, [runs](../design/remembering-counts.md)).

Topic: Measuring speed
