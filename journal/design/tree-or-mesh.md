# Waves on a tree, or announce-then-pull on a mesh

> Superseded in part by [Two ways to every node](two-trees.md).

## The problem

Every node takes every claim, so what spreading costs is paid 1,000 times. Two things make a claim cheaper: a larger
batch of signatures, and fewer wake-ups. A tree gives both, but has single points of delay: while an inner node is frozen,
all beneath it wait. A mesh has none. In an early event model, announce-then-pull also had no duplicates and a p99 of
138 ms, so it was the rival worth building.

## What was built

- **The tree** (a110edc; measured at 92a1880). The top collects claims for 150 ms, and each other node passes a wave on as it comes.
- **The mesh** (26f897a). Each node dials 3 random peers, so has 6 on average. On a tick it announces 8-byte ids. A peer asks
  the first announcer for what it lacks, and another after 300 ms. The tree stayed for membership and second copies, without
  claims. The commit ticks every 60 ms; it was measured at 100 ms, which is cheaper and gives about the tree's p99.

## Measured

100 processes on an otherwise idle machine with 32 vCPUs of an AMD EPYC, at 1,333 claims a second: `bench/mesh/tenth.sh`,
alternately, three times for each fault. A tenth of the nodes, the top among them, fail after 10 s. Both commits predate
most of the work on CPU, so compare the columns only with each other.

| | Tree | Mesh |
| --- | --- | --- |
| CPU a claim a node, µs | 73, 71, 71, 73, 74, 76 | 125, 112, 115, 114, 110, 105 |
| Bytes received a block byte, worst node | 1.02 to 1.06 | 1.15 to 1.23 |
| Steady: p50, ms | 116 to 123 | 93 to 102 |
| Steady: worst node's p99, ms | 260 to 406 | 240 to 295 |
| Killed: p99 over the next 10 s, ms | 215, 215, 211 | 258, 221, 195 |
| Frozen: p99 over the next 10 s, ms | 844, 918, 991 | 199, 193, 195 |

Four of the twelve runs, three of the tree's and one of the mesh's, ended with the load's check failing at every
surviving node. The script then left the failed nodes down. A smaller repeat showed the same failure to be stored claims
that no survivor had, which is what to expect when a publisher and its second copy both stop. The script now brings the
nodes back before the check. At eff02a8 it passed, with a slowest claim of 10.2 s: one that had waited for their return.
The p99 there was 209 ms after the kill and 819 ms after the freeze (one run each, on a shared machine).

## Why the tree

The mesh costs half as much again, and CPU is the number that matters. We put that down to its batches: a tick's claims
come from six neighbours in six frames, and the time grows with the hops, so the tick cannot be as long as a wave. It was
not profiled.

The mesh wins clearly on frozen nodes, which it does not notice at all. The tree stays inside the 1.5 s allowed, by a
standby: after 0.8 s of silence a node takes a second uplink and drops nothing. If a lab ever needs to hide a freeze, the
mesh is the design to go back to.

## What made the tree's failures short

- **Replay before repair.** A pull takes about six round trips, and what it brings is not pushed on, so each level below
  would pull in turn. A new link therefore trades 8-byte ids of the last 5 s and replays the difference as live claims.
- **Inner nodes keep a heartbeat of their own.** Only a frozen node's children look for a standby, not its whole subtree.
- **A node discounts its own stalls.** If its timer fires late, it moves every link's last-heard time by as much. With the
  doubling of patience after a false alarm, the simulated overloaded lab changes no links.

## Wrong guesses

- *A cap on children is harmless.* In the simulation, killing the top left two trees for good, and a p99 of 2.2 s. Rank 2
  had only rank 1 to go to, which was full. A full node now sheds its highest-ranked child, who has the most other choices.
- *Drop an uplink that withholds.* When that was the top, the first child to leave took half the lab with it. The two trees
  then looked exactly like a split with bridges, which must not be punished, so the rest never left. Now a suspect is kept
  until another node has answered. On real machines the first rule also accused two uplinks that were merely slow.
- *A second copy can spread like any claim.* With most leaves on their uplink's host, the top received 1.40 blocks for
  each, because both holders sent it up. The second holder now sends it only down: 1.05.

Topic: Spreading claims
