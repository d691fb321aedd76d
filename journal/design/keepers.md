# Second copies at keepers

## The problem

At 6bb436f a publish asked its uplink for the second copy, on the tree link, and asked another peer only after 250 ms. That had two faults.

- **It tied the lab to one disk.** The uplink flushed on the link's reader, so a slow disk there held up every claim from beneath it.
- **It was half of a claim's CPU on 100 nodes.** Each inner node took 133 claims a second one at a time: a wake-up, a lone signature, an append, a
  flush and a reply. In a profile of 100 nodes at 5a76288 (`perf`, kernel included, a busy Zen 5) taking children's frames was 12% of the lab, and serving
  HTTP 27%, of which the feed was 3. The scheduler and its monitor, which mostly wake for those two, were 7.

## Options

| Option | Outcome |
| --- | --- |
| Ask both uplinks | Not built. It doubles the 12%. |
| Every node sends to the two roots | Not built. In a lab of 1,000 a root would hold 1,000 TLS connections, which we put at 30 to 40 MB, and every input of its state machine walks its links. |
| **Every node sends to its grandparent in each tree** | Built. On 100 nodes those are the roots, and on 1,000 their children. Nobody serves much over 100 links, and a grandparent is usually on the publisher's site. |
| Ask only one keeper, and send to the other only when it is late | Not built. A keeper on a narrow link still gets its small answers out, while its waves queue. The publisher would see nothing wrong. |
| Have both flush and answer | Not built. It needs no timer, but costs each publish one more wake-up, and a third candidate needs the timer anyway. |
| **Send to both, ask one, and ask the other after 24 ms** | Built. The second question carries no blocks. |
| A small journal of a node's own claims, written in place with `O_DIRECT` | Not built. We put the gain at 2 to 3% of the lab. A claim's ancestors are in the log, so it would need the log's flush too whenever a parent is recent, and a new format. |

The two keepers are also the two ways up: a claim that they have taken need not climb the trees.

A keeper on the publisher's own host, or over 8 ms away, still gets every claim, but is no candidate. A *spare* stands in, so that two links are always warm.
Links are opened ahead of the first publish, because a handshake takes three round trips. A handover avoids the keepers: it makes its holder pull, and after a heal half the lab hands over at once.

## How long to gather

A keeper that waits has larger groups, and so fewer flushes and cheaper signatures. We began with 8 ms, and one group of publishes under way at a node, as before.
On 100 nodes of a quiet machine that gave a p99 to a 201 of 40 to 58 ms. So a trial build timed each stage. Four virtual machines of 8 cores each ran every row once: 32 nodes, 1,333 claims a
second with bursts of 2.5 times, 15 s. The p99 counts from when a claim was due, so a chain adds up its links.

| Wait | Groups under way | Keepers on all cores | p50, ms | p99, ms | CPU µs a claim a node |
| --- | --- | --- | --- | --- | --- |
| 8 ms | 1 | no | 11 to 14 | 49, 59, 68, 56 | 53, 67, 58, 60 |
| 8 ms | 1 | yes | 11 to 13 | 38, 120, 69, 34 | 59, 72, 58, 55 |
| 8 ms | 2 | no | 10 to 12 | 84, 54, 63, 44 | 57, 62, 58, 59 |
| 8 ms | 2 | yes | 9 to 12 | 48, 154, 71, 33 | 64, 69, 60, 52 |
| **4 ms** | **2** | **no** | 6 to 8 | 32, 48, 39, 30 | 54, 67, 59, 53 |
| 4 ms | 2 | yes | 6 to 9 | 39, 45, 112, 36 | 60, 68, 70, 55 |
| None | 2 | no | 3 to 5 | 34, 46, 50, 123 | 69, 75, 65, 72 |

Waiting at all saves about a sixth of so small a lab, and 4 ms gets that. We had guessed that a flush which keeps a keeper's one processor made the tail. It does not: a flush on a disk
that the whole lab shares has a p99 of 7 to 11 ms by itself, and more cores change nothing. One group at a time had been right while a copy took 3 ms; now the next claim would wait out the keeper's wait as well.

A keeper waits only while 16 peers or more send to it in 50 ms. An agent that publishes one claim after another on a quiet lab would otherwise pay for every wait, and a timer with
[10 ms of slack](cheap-publish.md) needs the next frame to wake it.

## Where it stands

`bench/peers` at 100 nodes, 20 s, seeds 11 to 13, on a quiet machine of 32 cores, with both trees, just before 3cd97bc:

| | CPU µs a claim a node | Worst p99, ms | p99 to a 201, ms |
| --- | --- | --- | --- |
| This design | 37.5, 37.8, 35.4 | 174, 170, 166 | 65, 59, 39 |
| 6bb436f | 33.3, 34.1, 31.6 | 225, 291, 242 | 47, 103, 62 |
| JetStream, fetching every 150 ms | 44.4, 37.4, 38.5 | 2,130 to 3,178 | |

So both aims are missed: half of JetStream's CPU, and 30 ms. The keepers cannot be timed apart from the second tree, since neither works without the other.

We had expected the 14 to 20% that a prototype gained. It sent each claim to one keeper, which passed groups to the other, and its publishers flushed nothing. Here, in profiles of 100 nodes
on a busy machine at a steady 1,333 claims a second, the two keepers are 11 to 13% of the lab, against 2% for any other two nodes. With the wait of 8 ms, on a quiet machine with bursts, they were 7%. That is little less than the inner
nodes spent before, so what the keepers bought is the second way up and the hedge, and hardly any CPU.

| Share of the lab, busy machine | % |
| --- | --- |
| The publisher's flush | 6.3 |
| Its frames to two keepers, with the state machine | 4.3 |
| Parsing and sealing; ingesting; the reply | 3.6; 3.4; 2.1 |
| The keepers: a wake-up and a read for each frame, twice (on tmpfs, as are the next two rows) | 5.8 |
| Their groups; their answers and waves | 2.2; 2.1 |
| Their feeds | 1.1 |

## One keeper answers

A second profile of 100 nodes (3409d2f, busy machine) had the two keepers at 12% of the lab, and no other item of the publish over 6%. Four small changes went in together (aefa1bb, 270377d):

- All nodes ask the first tree's keeper while it answers within 16 ms. The second then flushes nothing, and gathers for 20 ms.
- A frame that only joins a waiting group does not advance the state machine, which had walked 100 links for each.
- A node keeps to one processor up to half a core, not a quarter. A keeper had been about on that line.
- A feed whose steps are small takes them 25 ms apart. A keeper's had taken one for each group.

`echomem load --nodes 100 --duration 15s --reads 0`, in turn on 32 cores, for the first three changes as first built. The host was short of processor in the first two rows, and nearly quiet in the third.

| CPU µs a claim: mean node, busiest | Before | After | 6bb436f |
| --- | --- | --- | --- |
| Seed 3 | 52.3, 212 | 48.0, 180 | |
| Seed 4 | 49.2, 203 | 40.0, 146 | 32.7, 123 |
| Seed 5 | 39.0, 184 | 39.3, 160 | 33.3, 127 |
| All four, and longer waves on both sides; three labs at once on tmpfs, on a crowded machine | 32.1, 102 | 29.2, 98 | 26.7, 75 |

The busiest node gains an eighth or more in turn. The lab gains between nothing and 9%, leaving out seed 4, where the host changed between the runs; we did not time the four apart. Two more runs like the last row saturated
the machine, so that all three builds refused publishes, and this one cost most: 44 and 49 µs, against 40 and 28 before. They want repeating on a quiet one. A claim still costs more than at 6bb436f.

The preference first held in every lab, as a penalty on the second keeper. That took the simulated p99 of 15 overloaded nodes from 500 ms to 570, over eight seeds, and we did not find why. It also took a quiet lab that stutters to 21 link changes against a limit of 20, on one seed of eight. So it holds only in a lab that is large and busy enough
for keepers to gather, and only while the first is quick. With 30 overloaded nodes the p99 is as before.

## What gained nothing

Four builds took turns by node in one lab of 100 on tmpfs, four times, each time moved on by one node. The figure is a build's median node against the control's.

| Trial | Four runs | Remark |
| --- | --- | --- |
| Profile-guided optimisation | 0.99, 1.00, 0.98, 1.03 | The time is in the kernel, in assembly and in cold caches. A first build takes three more minutes of processor. |
| Peer sockets read and written without telling the runtime | 1.00, 1.01, 0.99, 1.02 | Nearly every wake-up also touches the disk, which rouses the monitor anyway. |
| That, and a small heap left to grow to 40 MiB | 1.02, 0.99, 0.98, 1.03 | 4 MiB more. `GOGC=400` gave 0.96 in one run, for 15 MiB. |

A small C program appended 700 and 140,000 bytes by turns on ext4, and flushed each. That took 419 and 385 µs of processor in two runs; 366 and 355 in space from `fallocate`; and 389 and 373 in space
that it had filled with zeros. A tenth of the flushes is under 1% of the lab, so the log is as it was.

## Not built

- **Send to the second keeper only while the publisher's own claims are slow to come back** (we guess 4%). The second root hears the first tree through one inner node. If that turns slow, a wave's worth of claims would reach the nodes
  beneath it after about 350 ms, which is over the 300 that a slow machine may cost.
- Wake a keeper once for many frames (we guess 1 to 2%). Go's poller wakes for every socket, so the copy links would need a poller of their own.

Topic: Publishing and load
