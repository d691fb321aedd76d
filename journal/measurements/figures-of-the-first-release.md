# The figures of the first release

This was the performance page at 9f18561, kept as a record of its runs. Its load had bursts of 200 ms and no long bodies, so it cannot be compared
with [today's page](../../docs/internals/performance.md). Commands and tests are named as they were then, and "the tag `baseline`" is f35ad99.

Except [on real machines](#on-real-machines), figures are from virtual machines with 32 vCPUs of an AMD EPYC, 125 GiB and one
virtual disk, on Linux with Go 1.26. Nodes are real processes that talk over loopback. Unless a section says otherwise, the machine
ran nothing else and the code is commit a4fda62. Several numbers in a cell are separate runs.

The host matters: the same build costs 37 µs a claim on one and 53 on another. So figures come from both kinds.

- **Quiet:** one host, which kept the virtual machine's processors waiting for under a second in each round of runs, or about 1.5 s with 800 nodes.
- **Shared:** fresh machines on hosts with other tenants. The processors waited 1 to 170 s in each round, or about 290 s where it says "crowded".

## The aims

The first seven rows, and the one for reads, are from labs of 100 nodes loaded at 1,333 claims a second. Their delays take in the runs
[beside other systems](#beside-other-systems) and [beside the baseline](#beside-the-baseline).

| Aim | Quiet host | Shared hosts | Outcome |
| --- | --- | --- | --- |
| A quarter of lean gossipsub's CPU | 0.22 | 0.25-0.29 | Met on the quiet host; **missed** on shared ones |
| A third of JetStream's CPU | 0.40 | 0.41-0.49 | **Missed** |
| Worst node's p99 to counted within 250 ms | 186-203 ms | 199-242 ms | Met |
| p99 to a 201 within 25 ms | 5-12 ms | 17-33 ms | Met on the quiet host; **missed** in half of the runs on shared ones |
| At most 1.15 bytes received for each byte of blocks | 1.00 | 1.00 | Met |
| An idle node under 0.5% of a core | 0.16-0.22% | 0.22-0.24% | Met on average; the worst node uses up to 1.5% |
| No shape of traffic over twice the usual cost | 1.46 at most | | Met |
| 16 nodes hold 13,333 claims a second | All | All in two runs of three; 10,400-11,200 when crowded | Met on the quiet host; **missed** in one shared run, and when crowded |
| Catching up at 40,000 a second on one core | 53,000-55,000 | 40,000-45,000; 23,000-33,000 when crowded | Met; **missed** when crowded |
| And at 200,000 on eight | 225,000-263,000 | 159,000-212,000; 110,000-133,000 when crowded | Met on the quiet host; **mostly missed** on shared ones |
| p99 of a read within 5 ms | 1.5-2.3 ms | 5.9-9.7 ms | Met on the quiet host; **missed** on shared ones |
| 1,000 nodes on one machine ready in 60 s, in 64 MiB each | 3 s; 58 MiB | 5 s; 57 MiB | Met, on tmpfs |
| Those 1,000 hold 500 a second, with the worst node's p99 within 500 ms | 582-705 ms | 680-1,049 ms | They keep up; the delay is **missed** |
| 800 nodes on one machine hold 1,333 a second | 1,333, at the limit | 1,000; no more was tried | Just met on the quiet host, on tmpfs |
| 16 nodes agree within 20 s of a 10-minute split | [9.3 s](#healing-a-split) | | Met |
| 200 million claims on one node | [A full store](#a-full-store) | | Met |

[On real machines](#on-real-machines) has the aims for 800 nodes on 54 machines: those for delays are met, and that for a heal is **missed** by 2 s.

Commands on this page run from the repository's root, after `go build -o bin/ ./cmd/echomem`, with `bin` on the `PATH`.

## The load

`echomem load` sends seeded traffic on schedule, whatever the lab does, and times everything from the scheduled moment.
It works out the right counts itself, and checks every count that it sees, 500 findings and the final digests. No run
of the present code gave a wrong count. It starts a lab of its own (`--nodes`), or drives a running one (`--dir`), whose nodes may die
meanwhile (`--faulty`, `--window`).

The usual traffic is about 700 bytes a block, from five agents a node. 43% of claims are observations, four fifths of
them new findings, on skewed subjects; the rest are relays and derivations, with echoes, long chains and merges of up to
256 parents. For 200 ms in every 4 s claims come three times as fast. Each is its own HTTP request, unless `--batch` is
given. A node's CPU includes serving `/v1/feed`, from which "counted" is timed: on every node of up to 128, and on 64
evenly spaced nodes of a larger lab. Most runs last only 8 to 16 s, so they show small stores; ingest costs about a
third more in a full one.

## Beside other systems

100 nodes at 1,333 claims a second. Three runs on each kind of host, with seeds 5500 to 5502 on the
quiet one, and 5400 to 5402 on a shared one.

    go -C bench/peers run . --nodes 100 --duration 12s --seed 5500

| Quiet host | CPU a claim a node, µs | p50, ms | p99, ms | Worst node's p99 | Bytes received a block byte |
| --- | --- | --- | --- | --- | --- |
| **echomem** | **38, 38, 38** | 96, 95, 96 | 186, 182, 190 | 201, 186, 203 | 1.00 |
| Lean gossipsub and Pebble | 171, 171, 170 | 4, 4, 4 | 123, 244, 211 | 135, 258, 223 | 2.0-2.1 |
| Default gossipsub and Pebble (one run) | 233 | 63 | 438 | 631 | 8.0 |
| JetStream and Pebble, with the broker's share | 93, 93, 95 | 4, 4, 4 | 98, 186, 209 | 106, 203, 229 | 1.13 |
| The same, fetching every 150 ms | 37, 36, 36 | 97, 97, 96 | 229, 215, 207 | 248, 236, 233 | 1.13 |

| Shared host | CPU a claim a node, µs | p50, ms | p99, ms | Worst node's p99 |
| --- | --- | --- | --- | --- |
| **echomem** | **53, 56, 53** | 102, 103, 104 | 197, 201, 197 | 205, 229, 209 |
| Lean gossipsub and Pebble | 182, 198, 210 | 93, 24, 10 | 500, 451, 233 | 639, 582, 315 |
| JetStream and Pebble | 121, 114, 128 | 6, 9, 5 | 213, 252, 211 | 254, 352, 240 |
| The same, fetching every 150 ms | 50, 52, 49 | 102, 104, 96 | 311, 377, 295 | 422, 451, 360 |

The others deliver far sooner at the median, because echomem waits to make batches. JetStream made to wait likewise
costs a little less than echomem does, with one central broker and no TLS. They carry the same payloads and verify each
signature, but take no HTTP, never fsync, and keep no counts. [journal/measuring.md](measuring.md) says how
they are tuned.

## Beside the baseline

The tag `baseline` (f35ad99) is the first commit that could serve a node. It ran in turn with the present code, in the same rounds as above, with
50 reads a second. Each commit runs its own `echomem load`. Cells give the range of three runs.

    echomem load --nodes 100 --duration 12s --idle 4s --seed 5500

| | Quiet host: now | `baseline` | Shared host: now | `baseline` |
| --- | --- | --- | --- | --- |
| CPU a claim, mean node, µs | 37 | 62-67 | 52-54 | 95-96 |
| The worst node's | 146-165 | 259-275 | 188-228 | 351-371 |
| Worst node's p99 to counted, ms | 186-195 | 209-250 | 199-242 | 410-557 |
| p99 to a 201, ms | 5-12 | 34-37 | 21-27 | 116-143 |
| p99 to read a claim, ms | 1.5-1.7 | 12-17 | 6.1-9.7 | 29-34 |
| p99 to read a subject's findings, ms | 1.8-2.3 | 14-19 | 5.9-7.4 | 17-33 |
| Private memory, mean node, MiB | 31-32 | 38-39 | 32 | 38-39 |
| The worst node's | 54-58 | 52-55 | 53-58 | 57-59 |
| CPU at rest, mean node, % of a core | 0.16-0.22 | 0.44-0.47 | 0.22-0.24 | 0.58-0.60 |

Two fifths of a node's CPU is signatures; [journal/cpu-per-claim.md](cpu-per-claim.md) has the rest. Nodes that
share a machine get `GOMAXPROCS=2` or more from their starter. With 32, as a lone node on this machine has, a claim cost
8% more than with 2 (eff02a8).

## Shapes of traffic

100 nodes at 1,333 a second, one run each on the quiet host.

    echomem load --nodes 100 --duration 8s --shape summaries

| `--shape` | What | Bytes a block | CPU a claim, µs | Worst node's p99, ms |
| --- | --- | --- | --- | --- |
| `mixed` | The usual | 692 | 36 | 186 |
| `echoes` | 500 relays of each observation, then their merge | 196 | 33 | 188 |
| `diamonds` | Ladders of diamonds | 811 | 38 | 197 |
| `summaries` | One claim in 32 has 1,024 parents | 1,995 | 52 | 233 |
| `hot` | Every claim on one finding | 689 | 37 | 193 |
| `old` | Citing the oldest of `--preload 50000` | 684 | 42 | 190 |
| `backdated` | Dated at random over five years | 704 | 39 | 188 |

## High rates

16 nodes.

    echomem load --nodes 16 --rate 13333 --duration 12s

| Offered a second | Host | Outcome | Worst node's p99 to counted | Worst private memory |
| --- | --- | --- | --- | --- |
| 13,333, singly | Quiet | All stored, at 51 µs a claim | 231, 244, 303 ms | 153 MiB |
| | Shared | At most 0.6% refused with 429, and 0.5% `pending` | 1,376, 598, 438 ms | 157 MiB |
| | Crowded | 10,400-11,200 stored a second; 6-15% refused | 2.7, 2.8, 3.6 s | 205 MiB |
| 13,333, in batches of 10 | Crowded | None refused; under 0.1% `pending` | 967, 762, 934 ms | 155 MiB |
| 100,000, in batches of 200, for 6 s | Quiet, one run | 44% refused; 27,000 stored a second | 9.2 s | 239 MiB |
| | Crowded | 12-28% refused; 10,500-10,800 stored a second | 31-36 s | 225 MiB |

[api.md](../../docs/reference/api.md) says when a node refuses. Delays run from a request's scheduled time, and a request cannot leave
until its parents' requests are answered, so past the limit they include the generator's own queue. On the crowded host `baseline`, at 13,333
singly, fell a minute behind in one run and failed 16 of its final checks, which came 30 s after the load. It did not finish two
other runs within 100 s.

## Many nodes on one machine

At 500 claims a second, one run on the quiet host. The mean CPU for a claim falls as the lab grows,
from 127 µs to about 40, because each node publishes less. Bytes stay level. At 1,000 nodes the machine has too few cores for
each burst, which sets the p99. The CPU there was 34 to 41 µs in four runs, against 37 at 400 nodes. No node changed its uplink.

    TMPDIR=/dev/shm go run ./bench/growth --warmup 15s --duration 12s > docs/growth.csv
    go run ./bench/growth --draw < docs/growth.csv > docs/growth.svg
    TMPDIR=/dev/shm echomem load --nodes 800 --rate 1333 --warmup 15s --duration 30s

| Nodes, claims a second | Host | CPU a claim, µs | p99 to counted, ms | Worst node's | Worst private memory |
| --- | --- | --- | --- | --- | --- |
| 1,000 at 500, for 12 s | Quiet | 34, 40, 39 | 442, 549, 557 | 606, 664, 705 | 58 MiB |
| | Shared | 45, 43, 45 | 778, 565, 533 | 983, 680, 721 | 57 MiB |
| 800 at 1,333, for 30 s | Quiet | 28, 28, 26 | 1,737, 2,261, 1,163 | 3,244, 4,784, 1,884 | 155 MiB |
| 800 at 1,000, for 12 s | Shared | 35 | 909 | 1,049 | 77 MiB |

With 1,000 nodes, the chart's run had a worst node's p99 of 582 ms, and three more runs on the shared host had 1,049, 713 and 868.

At 1,333 the 800 nodes use 28 to 29 of the 32 cores. They took every claim and agreed as the load ended, but in one run of the three
the delay rose throughout, so a longer run may fall behind. A run at 1,100 a second was no better: its worst p99 was 3.8 s, and it refused six claims.

These runs keep their stores on tmpfs. On the one disk, which must then take 400 MB a second, 1,000 nodes had a worst p99
of 3.9 s (eff02a8). On a newly booted virtual machine, whose memory had never been touched, they fell tens of seconds behind.

## On real machines

800 nodes and 4,000 agents on 54 virtual machines of 8 EPYC cores, so 14 or 15 nodes on each with `GOMAXPROCS=2`, at 1,333 claims a second of about
500 bytes. One run of 14 minutes. Traffic went through tunnels that use the machines' own cores, with packets of up to
60,000 bytes. Speeds differ between such machines by up to twice. Delays are from the feeds of 20 nodes, in windows of 10 s
that start with each fault (`-timeline-from`). "A tenth" is 7 machines, which ran 105 nodes, the top of the tree among them, and none of those 20.

All five [promises](../../docs/guarantees.md) were kept. No 201 was lost, no publish got 429, and `verify` found all 800 stores sound. Ten 202s were lost with a wiped disk.

    echomem cluster init --dir lab --nodes 800 --hosts H1,H2,... --api-on-hosts     # then serve each on its host
    go run ./test/cmd/labcheck -cluster lab/cluster.json -for 862s -seed 91733 -feeds 20

| Condition | p99 to counted, over the 20, ms | Aim for that | Worst of the 20 | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| Steady, five windows | 215-227 | 250: met | 254 | 18-21 |
| The 10 s after a tenth are killed | 258 | 500: met | 270 | 19 |
| The 10 s after a tenth are frozen | 948 | 1,500: met | 1,044 | 20 |
| The 10 s after a tenth are cut off | 859 | 1,500: met | 900 | 14 |
| 80 ms and 1% loss between two halves | 476-550 | Keeps up: met | 1,004 | 189-208 |
| 26 machines lose power for 4 s, and one its disk; two windows | 6,057, then 3,059 | | 8,275 | 729, then 37 |

The windows in which frozen or cut-off machines came back had a p99 of 4.3 and 2.7 s; they count requests that had waited for
those machines. The delays after the power loss include nodes that lost power. That loss dropped the unflushed writes of ten nodes on each
machine that it hit, and was only a kill for the other four or five. With packets so large, 1% loss is few losses; [a lossy link](#a-lossy-link) has ordinary ones.

The run ended with a split of 601 s, which left each node 400,000 to 427,000 claims short. The load stopped at the heal, and **all nodes agreed
47 s later, which misses the aim of 45**. Each node had half a core, and the median machine's cores were full for about 30 s.
The median node spent 15 s of CPU, and the worst 23. The worst
node's private memory was 70 MiB while steady, 237 MiB before the heal and 301 MiB during it. For each claim, the median node
received 1.14 times the bytes that it did when steady, and the worst 1.6 times, which **misses** the aim of 1.5.
[journal/real-machines.md](real-machines.md) follows the heal step by step.

`bench/mesh/tenth.sh bin/echomem KILL` (or `STOP`) times the same faults on one machine.

## A lossy link

24 nodes on one machine at 1,333 claims a second, in two halves joined by a delay line: 80 ms, 1% loss and 1,500-byte packets.
With BBR, which a node asks the kernel for, they keep up at a p99 of 240 to 278 ms (7fe54a3). With Cubic they fall behind, at a p99 of
3.5 to 7.8 s. The delay line is not part of the repository.

## Healing a split

After an even split of 10 minutes at 1,333 a second, which leaves each node about 385,000 claims short. 16 nodes, with the load going
on, one run each on the quiet host.

    go test ./test -long -run TestHeal -timeout 1h -v

| | Agreed after | Bytes that the worst node received for each missing |
| --- | --- | --- |
| With the tree | 9.3 s | 1.20 |
| With `--no-tree` | 10.4 s | 1.32 |

A heal is bound by CPU: here it cost each node 12 to 13 s of it. On a busy machine the same test took 15.6 s with the nodes given priority (7fe54a3).
[On real machines](#on-real-machines) has the heal of 800 nodes.

## Catching up

A wiped node, pinned to its cores, from its start until it is ready. The last column is the other two nodes' p99 to a 201, at 1,333 claims a second.

    go run ./bench/catchup --claims 300000

| Host | Thousands of claims a second: one core | Eight cores | Peers' p99 without a refill, and during one, ms |
| --- | --- | --- | --- |
| Quiet | 55, 55, 53 | 249, 263, 225 | 3-6; 8-12 |
| Shared | 40, 42, 45 | 189, 159, 212 | 6-8; 20-23 |
| Crowded | 33, 23, 25 | 133, 125, 110 | 12-13; 30-38 |

So a refill slows its peers' 201s about threefold. Their p99 to counted does not rise.

## A full store

One node filled with small claims through the verifying path, in 29 minutes. One run on the quiet host, beside other tests, at 9ba244b.
Reads are calls to the store; "cold" is after its files were evicted from the page cache.

    go run ./bench/store -dir D -seed 29 -cores 8 -millions 1,10,50,100,150,200

| | 1 million claims | 200 million |
| --- | --- | --- |
| CPU to ingest a claim | 21 µs | 28 µs |
| Peak private memory | 117 MiB | 730 MiB |
| Index bytes a claim | 101 | 112 |
| Restart after a kill, cold | 0.4 s | 1.4 s (2.5 s at the worst size) |
| A count, p50 warm / cold | 0.009 / 0.20 ms | 0.014 / 0.25 ms |
| A subject's findings | 0.03 / 0.3 ms | 0.08 / 0.9 ms |
| Findings with `min_count=2` | 0.4 / 7 ms | 0.4 / 8 ms |
| Findings with `min_count=5` | 5 / 67 ms | 8 / 122 ms |
| Reconciling 10 recent claims | 0.3 / 0.9 ms | 0.3 / 1.1 ms |

A lone node on the full store, taking 1,333 claims a second for 45 s, had a p99 of 2.4 ms to a 201 and 1.5 to 2.5 ms for reads, in 332 MiB.
A full store and a large lab were not measured together, nor was ingest with too little memory to cache the index.
[Sizing](../../docs/operations.md) extrapolates the disk for claims of the usual size.

## Reconciling

Ids only, on the store's index, warm, both sides' time summed. Three runs on the quiet host.

    go test ./internal/reconcile -run '^$' -bench PullOnDisk -cpu 2 -benchtime 300ms -ids 20000000

| Difference | 200,000 claims: bytes, round trips, ms | 20 million claims |
| --- | --- | --- |
| None | 21, 1, 0.006 | 21, 1, 0.005 |
| 10 recent | 1,159, 5, 0.05 | 1,384, 6, 0.06 |
| 1,000 recent | 35 k, 5, 0.2 | 35 k, 6, 0.2-0.3 |
| 100,000 recent | 3.4 M, 7, 18-20 | 3.4 M, 9, 12-13 |
| 10 scattered | 5.7 k, 6, 0.4 | 8.2 k, 7, 0.6 |
| 1,000 scattered | 256 k, 8, 33 | 530 k, 12, 70-80 |
| 100,000 scattered | 5.0 M, 25, 135-144 | 26 M, 346, 4,100-4,200 |

## The pending pool

Two nodes at default settings, killed twice while the orphans wait. One run on the quiet host.

    go test ./test -long -run 'ManyOrphans|InventedParents'

| Orphans | Peak private memory | All accepted after | Slowest publish meanwhile |
| --- | --- | --- | --- |
| A chain of 800,000, tip first | 158 MiB | 2.7 s | 167 ms |
| 800,000 relays of one root | 136 MiB | 11 s | 257 ms |
| 2,000,000 of parents that never come | 195 MiB | | |

On a busy machine the relays took 20 s and 205 MiB (b70970a), and over 60 s at a load average of 360 (59b97e3).

## Each feature through each interface

One node with 10 million small claims on tmpfs. Median of 21 calls in ms, on the quiet host. A command's
time includes starting its process. The store's size matters only in the last three rows, which over HTTP were three to four
times as fast with 20,000 claims (9a4f7ee).

    go run ./bench/store -dir D -millions 10 -samples 0 -differences 0
    echomem serve --dir D/nodes/n0000 &      # and set ECHOMEM_API and ECHOMEM_TOKEN from D/cluster.json
    go run ./bench/features --echomem bin/echomem

| Feature | HTTP | Go | Command | Python | MCP |
| --- | --- | --- | --- | --- | --- |
| Observe, relay or derive | 0.3 | 0.3 | 9-10 | 0.7-0.8 | 2.0-2.5 |
| Publish 1,000 | 28 | 41 | 54 | 51 | |
| Read a claim | 0.2 | 0.2 | 9 | 0.6 | 2.0 |
| Findings by subject, prefix or count | 0.3-0.4 | 0.3-0.4 | 8-9 | 0.6-0.8 | 2.3-5.0 |
| Explain | 0.3 | 0.3 | 9 | 0.7 | 1.4 |
| Compare | 0.2 | 0.2 | 9 | 0.5 | 2.3 |
| The highest count | 2.0 | 2.1 | 11 | 2.6 | 5.2 |
| Explain the hottest finding | 1.5 | 1.7 | 11 | 2.3 | 4.7 |
| Watch, to the first event | 2.2 | 1.8 | 11 | 2.4 | |

On stores of that size, timed once on a busy machine, at fffca9b or before:

| Work | Time |
| --- | --- |
| `echomem export`, 3.5 GB | 35 s |
| `echomem restore` into an empty lab, on 6 cores | 310 s |
| `echomem diff`, one recent claim apart | 0.05 s; up to about 35 s if the claim is very old (extrapolated from listing every id) |
| The page: a finding or a claim | 25-101 ms |
| The page: the highest counts; the slowest search | 105 ms; 290 ms |

The page draws a 500-path echo in 40-78 ms, a chain of 10,000 relays in 24-72 ms and one of 10,000 derivations in
156-267 ms, on a store of 23,000 claims (`go test ./internal/web -run '^$' -bench Lineage -benchtime 10x`).

Topic: Measuring speed
