# Two ways to every node

## The problem

Every claim passed through one root, and only silence moved a node. On 800 nodes, one machine with a slow disk took the worst healthy node's p99 from 0.4 s to 8, and one with a slow link took it to 29 s.
We gave the simulation slow disks, links and processes first. On one tree, 7 of 15 cases failed: a p99 of 856 ms for a root with a slow disk, 1,662 ms and 1,025 refusals for its link, and claims that never came beneath an inner node's.

## What both designs share

Two heaps over the same nodes, in opposite orders and on different halves of the hosts. An uplink is left only after it has served badly for over a second, which replaced the standby, its 120 ms and the stretched waits.

The hard part was the watermarks. A heartbeat means "you hold my whole log", and with two trees a log no longer comes from one link. We thought of labelling claims by origin and number, and did not: it trusts the label.
Instead **blocks promise nothing, and each link lists the 16-byte key of every claim in its sender's log.** A heartbeat counts once all that was listed is stored. So a wave can be passed on from memory, dropped for a slow child,
or sent by either tree, and none of that touches what an answer covers. Eight bytes would have let an agent find two claims with one key.

An inner node passes on only what came down that same tree. Passing on whatever it had verified would let a late copy from a slow node go round for ever, since only the store knows that a claim is old.

## The two designs

- **Turns** (827244d). Each root sends a wave every 220 ms, half a period after the other's. A wave has the blocks that the other tree has not brought its root, and names the rest.
- **Following** (7f47533, kept). The first root sends every block. The second follows each wave with its keys, and sends blocks only for what it has not seen come down.

| | Turns | Following |
| --- | --- | --- |
| Simulated, 42 nodes, one slow or stopped in five ways: the worst node's p99, ms | 133 to 239 | 175 to 249, with longer waves |
| Blocks received for each gained in a quiet lab (12 nodes, 50 claims a second) | 1.8 | About 1 |
| CPU, µs a claim a node: 100 nodes on 8 cores, steady, three machines | 34.5, 32.6; 26.5, 26.9; 32.1, 33.6 | 29.9, 31.4; 27.2, 26.7; 32.6, 33.0 |
| The worst node's p99 in those, ms | 279, 266; 190, 180; 203, 270 | 254, 238; 258, 227; 246, 270 |

6bb436f had 38.0, 30.0; 30.7, 25.7; 30.8 in the same runs. "Following" there is ee4e14f, with waves of 150 ms, and it has other work that 827244d lacks. So **we did not measure a gain in CPU from the choice itself.**
Nor did we get both designs through the slow faults on real processes: the machine was too busy to compare them.

We kept following for three reasons. Turns sends every block twice whenever waves are short, since neither root has yet seen the other's. Its batch of signatures is half of its delay in a fault, so it cannot have long waves,
where following has 175 ms. And its roots must drift into step and stay there, which took three tries.

## What it does on real machines

800 nodes on 50 machines (3409d2f, waves of 125 ms), the worst healthy node's p99 in ms, one run each. No healthy node refused anything.

| Steady | A root's machine: 20 IOPS, 50 Mbit/s | An inner node's: 20 IOPS, 50 Mbit/s | A tenth killed, frozen, cut off |
| --- | --- | --- | --- |
| 225 | 242, 251 | 496, 180 | 447, 1,313, 670 |

The 496, 1,313 and 670 each had a burst in their 10 s. With a tenth gone, some nodes lose both uplinks and must wait until they have moved.

## What it costs

A claim did not get cheaper. On a quiet machine, 100 nodes with waves of 150 ms cost 1.12 times what 6bb436f did. 1,000 nodes at 800 claims a second on 32 cores without AVX-512 were overloaded at 64 µs; 6bb436f was too, on such a machine, at 51.
A later run of 1,000 (03445e4) did not finish in its 75 s.

A profile of 200 nodes beside 6bb436f had 157 s against 124. The store and signatures were the same. The protocol's own work was 21 s against 7, sockets 28 against 20, and the scheduler and collector 13 against 9.
All of it runs with cold caches: decoding one heartbeat took about 16 µs. So the cost is the number of frames, not their bytes.

| Change | |
| --- | --- |
| Try the entry after the last one found, before hashing a key (9d691c3) | Most lists are in the order in which the claims came |
| Waves of 175 ms at every size, a heartbeat on only some of the second tree's, and keys left in their frame (1d1060e) | By count, two fifths fewer heartbeats. We have no clean figure for these two rows. |
| Not tried: filling each parent before the next on the last level | At 200 nodes, 89 of a tree's 100 inner nodes have one child |
| Not tried: no frames on the second tree until the first is late | It would remove most of the cost, but it detects, and a prototype of that flapped |

## Wrong guesses

- *Each child can keep its own time.* With turns, a root's children were then out of step with the other tree, and half of them waited a whole period.
- *What a pull brings can go up as blocks.* In a heal, inner nodes got seven blocks for each that they gained. Such claims now go by key, both ways.
- *News can wait on each link until it is sent.* A child too far behind to be sent anything kept its root making waves without end. The simulation hung on it.
- *A node's late timers show that it is starved.* Nodes run with 10 ms of timer slack, and a root sets hundreds of timers a second. So it always seemed starved, and the second tree waited up to 2.5 s for the first: a p99 of 1.8 to 3.8 s
  on real processes, with every simulated case passing. Counting only stalls of over 50 ms (a322cef) took a frozen root of 24 nodes from 1,790 ms to 210.
- *A keeper need not pass on a claim that waits for its parent.* It then waits two waves. The root nearly always has the parent.

Topic: Spreading claims
