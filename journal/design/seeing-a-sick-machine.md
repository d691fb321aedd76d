# Seeing a sick machine from anywhere

## The problem

With one node dead and one frozen, the status said "11 of 13" and not which. The trees were being rebuilt, so the answer could not rest on their shape, and it
had to cost under 2% of a node's CPU: 0.5 ms a second, at 19 µs a claim and 1,333 claims a second.

## Who says that a node is slow

| Option | Outcome |
| --- | --- |
| Its neighbours, from how late it is | Not built. Everything beneath a slow node is late too, and lateness has no cause in it. |
| **The node, from its own machine** | Late timers, slow writes, and the kernel's view of its sockets. None depends on another node. A silent node needs no report: [its clock's reading](the-labs-time.md) gets old. |

One held-up link may be its other end's fault, so the network is blamed only for most of a node's peers, and at least two. A narrow link with little to carry cannot be told without sending
test traffic, which would hurt the node that has it, so it is not.

## The cost

Measured on a crowded machine (a load of 100 to 200 on 32 cores), where a wake-up is expensive. The samplers were run alone, and read with `getrusage`.

| Sampler | CPU a second |
| --- | --- |
| Its own timer every 0.8 s, a write each time and a flush every third (8e52010) | 0.67 ms, one run. **Over the budget by itself.** |
| No timer: it rides on the node's inputs, times the node's own flushes, and writes once a second | 0.09 to 0.29 ms more than without, three pairs |
| **The same, timing the node's own writes too, so that a busy node makes none** (986daee) | Not measured apart; it does less. |

The wrong guess was that one wake-up a second is free. The price of the last design is that a stall must hit something that the node does anyway; it then samples closely.

Spreading readings and reports took 0.10 ms a second for a node, in a profile of the simulation of 1,000 nodes with one tree, when readings went every 400 ms. They now go every 550.
Together that is about 1.2% of 25 ms. It is a sum of parts, and no comparison of two whole labs. The oldest reading of a healthy node there was 1.3 s.

## What the tests found

A node that cannot write leaves the trees and gets no heartbeats, so it called everybody silent after 10 s. It now trades Hellos with a peer each second.

A refill makes a machine slow in every way, so a node with an empty disk is `catching_up` whatever else it is. Any other that is both is `slow`, which says more.

## A narrow link on a keeper

With two trees, the test on 100 nodes did not name a root whose link was cut to 8 Mbit/s. We first guessed that its children had left, so that it had nothing more to be slow at.
A log of each sample on 30 nodes showed otherwise: its uplink and its own keepers stayed held up, but they were 2 links of 29, since every other node keeps a copy link to a root and
is sent almost nothing on it. It was named only as `catching_up`. Links that a keeper has merely accepted are no longer witnesses. The same root was then 4 or 5 of 5, and was named
`slow network` after 7 and 8 s in two runs. The margin is thin, because the report itself has to cross the narrow link.

It was too thin: the link went unnamed in 4 runs of 16. A congested link has lulls, and after one the node went back to sampling seldom. It now watches closely again at the next
sign (3d933a3). All 28 runs since named it, after 3.7 to 9.4 s.

## The cost in a whole lab

1,000 nodes on one quiet machine took 250 claims a second, three times (a675af0). These are shares of the CPU in profiles of 20 of them.

| Part | Share, % |
| --- | --- |
| Reports and the sampler | 0.30, 0.84, 1.03 |
| Clock readings, which also give the lab's time | 1.34, 1.26, 1.03 |
| Both | 1.6, 2.1, 2.1 |

Neither grows with the claims, so at the lab's peak of five times that rate the share would be smaller (extrapolated). The machine cannot carry that rate on 1,000 nodes.

Topic: Running a lab
