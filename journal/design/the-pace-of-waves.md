# The pace of waves

## The problem

At the lab's peak on 100 nodes, a claim took about 100 ms to be counted, and 190 at p99. Nearly all of that was the wait for a wave, which lasted 175 ms so that 1,000 nodes could share one machine.
Every lab paid for that, though most have a core or more for each node. Half of the wait for a 201 was likewise a keeper's 4 ms of gathering.

## Options

These are a prototype's figures, with fixed settings, on eight cores of a Xeon and tmpfs, at a steady 1,333 claims a second.

| Nodes | Setting | CPU a claim, µs | Worst node's p99, ms | Median to 201, ms |
| --- | --- | --- | --- | --- |
| 100 | Waves of 175 ms, groups of 4 | 25 to 28 | 195 to 225 | 5.5 to 6.0 |
| 100 | Waves of 70 ms | 30 | 83 to 84 | 5.2 |
| 100 | Waves of 58 ms | 31 | 72 | 5.2 |
| 100 | Groups of 1 ms | 26 to 28; the first root's is 30% more | 193 to 197 | 2.8 to 3.0 |
| 250 | Waves of 175 ms, and the second tree waits 50 | 21 to 22 | 623 to 1,049 | 25 to 66 |
| 250 | The second tree waits 200 | 19 to 20 | 324 to 373 | 8 to 13 |

No one setting suits both labs. A wait of 200 ms everywhere would add 150 ms to every claim that goes around a slow node.

| Who chooses | Why not |
| --- | --- |
| The operator | The default must be right. |
| Each node, by its own machine | Nodes must agree: one that expects short waves asks the second tree for all that a long one has yet to bring. |
| The root, once the lab falls behind | It does that too, but by then claims are 150 ms late, and the lab would swing between the two. |
| Each node, from the cores in everybody's health reports | A node of the last release drops the field as it passes a report on, and reports are not sent again after an upgrade. |
| **The first root, by the median node's machine** | Chosen. It costs about five bytes in each heartbeat of the first tree. |

## The rule

A machine's crowding is its nodes for each core, times the claims a second. Short waves cost a node about 4 ms a second more, so 300 claims a second are added for all of its waves.
The prototype could afford short waves at 20,000 and needed long ones at 42,000. Between those, in four steps, waves go from 59 to 175 ms, the second tree's wait from 50 to 200 ms, and a keeper's from 1 to 4 ms.
The median is over nodes, as flow control's is. Beneath a root of the last release, nodes expect its waves of 175 ms.

Nodes share cores if they name one host, or listen on loopback, and may run on the same set of cores. So containers that name different hosts on one machine seem roomy, and get long waves only once the lab is strained.

## Where it ended

`echomem load --nodes 100 --duration 20s`, with its bursts, on tmpfs and 32 cores of an EPYC with no AVX-512. Three runs of each, in turn; the host was short of processor in the first pair.

| | 1a5a7f9 | 5d57a277 | Aim |
| --- | --- | --- | --- |
| Worst node's p99, ms | 236, 186, 184 | 99, 86, 105 | 90 |
| Median to a 201, ms | 7.6, 6.3, 5.6 | 4.0, 4.3, 4.0 | 3.3 |
| CPU a claim a node, µs | 39, 30, 26 | 44, 38, 38 | Less |

The later commit has packing and other changes too. The first form of this change alone, on a real disk, took the p99 outside bursts from about 195 to 80 ms, and the median to a 201 from 8.6 ms or more to 6.0.
Its best run cost 52 µs a claim, against its parent's 46.

## What it costs

A crowded lab's longer wait for the first tree is also its wait around a slow node. In the simulation, with 42 crowded nodes, a slow or frozen first root gives a p99 of 374 to 535 ms, where it was under 300.
We kept it, since the short wait doubles or triples the p99 of such a lab when nothing is wrong.

## What went wrong

**The second root sent one block in 15 again.** It followed short waves by a timer, every 109 ms, and took any claim that it had held for 50 ms to be late. With waves of 59 ms, some are not.
On 100 real nodes, each received 0.71 bytes for a byte of blocks, against 0.67 before. It now follows just as a wave has come, and counts lateness from the last that came.

**Pinned nodes looked crowded.** Each node first divided the nodes on its host by its own cores, so six nodes with a core each seemed to share one. Nodes now name their cores, and the root counts those that name the same.

**Following every second wave** left the children of a paused node 168 ms behind at p99 in the simulation, and they pulled up to 480 claims as they moved, where `TestAShortBreakIsMendedForAWholeSubtree` allows 300.
Following every wave made that 100 ms and 260 claims, for eight more small frames a second at each node.

Five tests of long waves now run on a crowded lab, with their old limits, and that of turns runs at both paces. Four others had come to pass without the rule that they guard, and are stricter.
The whole simulation takes 836 s of processor time for a seed, against 827.

Topic: Spreading claims
