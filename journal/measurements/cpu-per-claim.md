# Where a claim's CPU went

## The problem

The bar is a quarter of lean gossipsub's CPU and a third of JetStream's, in the same run: on 100
nodes at 1,333 claims a second, under 50 µs a claim a node. The baseline took 109. An early prototype
had spent 35, without indexes, counts, CBOR or HTTP.

All figures here are from `echomem load --nodes 100` on a quiet machine with 32 vCPUs, in runs of
12 to 16 s with fresh seeds. Where there are three, they are three runs.

| Step | Commit | CPU, µs | Worst node's p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| Baseline | f35ad99 | 109 | 582 | 180 |
| Flat index for Pebble (indexes.md) | 1cfa5d8 | 75 | 242 | 62 |
| Before turns | 9a4f7ee | 88, 72, 70 | 688, 242, 260 | 160, 42, 50 |
| The top's children take turns | a trial of what became 2cd6967 | 71, 69, 67 | 221, 215, 221 | 37, 24, 31 |
| Claims go up in batches, fan-out 10, direct decoding | f975886, slack left at 50 µs | 69, 66, 63 | 227, 215, 211 | 25, 29, 20 |
| Timer slack of 1 ms | f975886 | 51, 54, 55 | 207, 203, 244 | 17, 16, 17 |

## Turns

Every node worked on each wave at the same instant, so 32 vCPUs were full for 30 ms in every 150,
and a publish or a read that came then waited. We guessed that spreading the work would save a
quarter of the CPU, because fewer threads would share a core. It saved 4%. What it did halve was the
tails. On separate machines it only smooths the top's outgoing traffic.

## Timer slack (a9b7b8f)

After turns the profile was flat, and did not explain the total. Each thread's `schedstat` did: the
second thread of each process took 12% of the CPU and was switched in 641 times a second, more than
all the others together, on a node that handles about 45 events a second. That is the Go runtime's
monitor. Any wake-up wakes it, and it then naps 20 µs at a time while anything runs. In a virtual
machine each nap is a costly trip through the hypervisor, and more so on an idle machine.

The runtime has no setting for this, but Linux lets a thread's timers be late by a chosen slack.

| Slack | CPU, µs | p99 to a 201, ms |
| --- | --- | --- |
| 50 µs, Linux's default | 69, 66, 63 | 25, 29, 20 |
| 0.3 ms | 53, 58, 56 | 13, 14, 14 |
| **1 ms** | 51, 54, 55 | 17, 16, 17 |
| 4 ms | 51, 54, 52 | 25, 28, 39 |

Too much slack hurts, presumably because the monitor is also what frees a processor from a thread
that is in fsync. A thread can set only its own slack without privileges, and Go's call for all threads
is refused in a program linked with cgo, which a plain `go build` makes. So `serve` sets it and
executes itself again.

## Decoding (5addbda)

The CBOR library decodes by reflection, accepts over-long integers, and so needed a second encoding
to check the first: 9% of a node. A reader for the payload's one shape takes 2.0 µs against 4.6, and
5 allocations against 13 (`go test ./claim -bench Decode`, busy machine). The price is 120 lines of our own
facing the network. The library still writes every payload, and its round trip is the oracle in a test
that mutates every byte, and in a fuzz target.

## What did not help

One run each at 1cfa5d8, against 75 µs.

| Tried | CPU, µs | Why not |
| --- | --- | --- |
| `GOMAXPROCS=1` | 74 | A read waits behind a wave or an fsync: its p99 went from 17 to 200 ms. |
| `GOGC=400` | 87 | Twice the memory and no gain. The collector was only 3%. |
| Both | 73 | Both faults. |
| Stores on tmpfs | 73 | fsync is 3%; preallocating the log could save only part of that. |

Signatures without the library's AVX2 code took 23 µs in a batch of 200, against 15.

## What was left at eff02a8

Signatures are a third of a node. They take 11 µs on an undisturbed core and about 20 in the
cluster. Field arithmetic in AVX-512 IFMA could remove most of the third, but no
maintained Go library that we found has it, and we will not keep our own curve code. Trusting a
neighbour's check would remove all of it, and the threat model with it.

The rest, by `perf` at about f975886: indexing 15%, commits of the index 5%, decoding 4%, HTTP 12%
(the feed 3%), fsync 4%, Go's scheduler and monitor 9%, the collector 3%. No single function is over 3%.

At eff02a8, in the same runs as the others, that is 0.23 to 0.26 of lean gossipsub and 0.40 to 0.45 of
JetStream, which timer slack helped more than it helped gossipsub (from about 146 µs to 124). The third is missed.
`GOMAXPROCS` of 2, 4 and 32 cost 51, 54 and 55 µs once there was slack (75 and 90 before), so a node leaves it alone.

## A second pass over accepting

Runs of a whole lab differ by more than the gains that were left. So these were measured inside one lab of 44 nodes on 6
cores of a busy machine, in which the builds took turns by node and so met the same traffic at the same moment. Four nodes
took all the publishes, from 500 agents. The figure is the median CPU of the other 40, which only accept and pass on; it
is good to about 2%.

Such a node takes 25 to 32 µs a claim. So about two fifths of the 50 µs in a lab of 100 is publishing, feeds and the
tree's upper nodes, which no work on accepting can touch.

| Tried | Against its own control | |
| --- | --- | --- |
| Decoding in place, memtables that append, salted finding keys (75d3b5a, 51b6a1d; see [catching-up.md](../design/catching-up.md)) | 0.955 | Kept |
| Profile-guided optimisation, with the merged profiles of 30 loaded nodes | 0.985, 1.017 | Dropped |
| Huge pages for the heap (24 to 28 of its 35 MiB got them) | 1.026 | Dropped |
| Pooling the candidates, and sizing memtables and columns ahead | 0.993 | Dropped |
| `GOGC=200`; `GOGC=50` | 0.985 for 11 MiB more; 1.054 for 5 less | Left alone |

We had expected 10% from the first row and 5% from the second. But a node sleeps between waves while its neighbours use
the processor's caches, so its time goes in waiting for memory and in the signature library's assembly. Neither is helped
by inlining. That suggested huge pages, since address translation is dear in a virtual machine; that guess was wrong too.

We also wrote the batch equation ourselves, on the library's points and scalars, as a benchmark only. That allows one term
for each signer, and a bare point for each key in place of its 1.5 kB table. µs a signature, the median of three, busy machine:

| Batch | The library's | Ours |
| --- | --- | --- |
| 200, from 500 signers | 11.5 | 11.4 |
| 200, from 4,000 | 11.9 | 12.1 |
| 2,800, from 4,000 | 8.7 | 8.6 |
| 200, from one | 11.4 | 7.9 |
| 50, with keys that are in no cache | 17.5 (23.0 with no tables kept) | 16.8 |
| 150, likewise | 14.5 (18.3) | 14.3 |

It pays only when one agent signs a whole batch, which is not worth a verifier of our own. The size of the batch is the
one thing that moves this cost, and the length of a wave sets that.

A node that only accepts now spends 45% on signatures, 13% on indexing, 7% on decoding and hashing, 4% on commits, 4% on
reading frames, 3% on the log, 3% in the collector, and 8% in Go's scheduler and monitor.

## Where it ended (a4fda62)

On a quiet host a node takes 37 µs, 0.22 of lean gossipsub and 0.40 of JetStream; [measuring.md](measuring.md) has the other hosts.
The third needs 31 µs. By `perf` over the whole lab, kernel included, signatures are 38% (the batch's sum 21%, and decompressing each
signature's point 10%), HTTP with all that it calls 13%, the serial step 12%, Go's scheduler and monitor 11%, sockets 9%, fsync 4% and the collector 3%.
That is one profile, and the shares overlap a little.

One design would avoid the decompression: the top sends each point's other coordinate, 32 bytes, and every node checks it with a few
multiplications. It was not built. The library cannot make a point from coordinates, so it needs a fork or `unsafe`, and a verifier
of our own, for a tenth that would still not reach the third.

Topic: Measuring speed
