# A window in place of the lab's lag

> Superseded in part by [The size of the window](the-size-of-the-window.md).

## The problem

[The estimate of lag](overload.md) compared two nodes' clocks, so a slew of 1 s had the lab refuse 97% of its publishes. And its measurements lapsed and forgave stalls, so a lab that was offered ten times its capacity read a lag of 0.

## The options

| Option | |
| --- | --- |
| A window of each node's own claims, open until they have reached most nodes | Not built. A node must be allowed one publish at a time, and 60 nodes with one batch of 1,000 each are a minute's work. And in a split's first seconds, silence looks the same as overload. |
| Credits from the root | Not built. A prototype's waited for the slowest node. |
| **One window for the lab, measured in time** (a4c022b) | Each node reports how long its store needs for its queue, and each uplink how long its child leaves a heartbeat unanswered. The root takes the median, and a silent node counts as it last did. |

The share falls exponentially past the window, so the loop's gain does not depend on how much is offered, and it needs no slow part. The queue is judged by its size at the store's recent pace, not by its age: at ten times capacity
age rises a ninth as fast as the work does.

Simulated, 30 nodes at ten times their capacity, onset included, four seeds, on one tree: 96 to 101% of the capacity, at a p99 of 0.8 s singly and 1.1 to 1.5 s in batches of 50. On two trees by turns, one seed: 94 to 99% at 0.6 to 1.3 s.

## On real processes it is not good enough

60 nodes on one core can take about 600 claims a second. They were offered 3,000 in batches of 100, one run for each row, on a machine that was busy with other work.

| | Stored a second | Taken with one copy | p99, s | Agreed afterwards |
| --- | --- | --- | --- | --- |
| 6bb436f | 494 | 345 | 7 | Yes |
| c25806d | 87 | 13,626 | Most never came | No |
| 84dde8e | 35 | 9,088 | The same | No |
| 91907ed | 513 | 430 | 17 | Yes |

So it no longer collapses at five times its capacity, but the p99 is far from 2 s and worse than it was, and some reads are refused. At ten times it stored 129 a second with a p99 of 26 s, and agreed afterwards, which 6bb436f did not.
**With single claims it is far worse than 6bb436f.** Offered 1,000 a second, it stored 113 and 138 at a p99 of 10 to 12 s, where 6bb436f stored 521 at 3.7 s. The p99 here is the mean of eight nodes'.

The simulation showed none of this, for there each node has a processor of its own. We found the causes by logging each node's figures every 300 ms:

- **The roots starve first.** Each gets a sixtieth of the core, and takes every publish. The first root sent no heartbeat for 9 s, while inner nodes went on repeating its last figure, 0, in fresh heartbeats. A heartbeat now says how overdue the
  root's word is (84dde8e), and a node that is itself short of processor believes that.
- **A heal's allowance stayed on.** A refusal during the start, when no node covers the lab, was taken for one in a split. The pulls that follow an overload then widened the window by 4 s (91907ed).
- **A queue can be in the sockets.** On one processor a node reads only between batches, so its own queue reads 0. It now also watches how late it reads its uplinks' heartbeats.

What is left is the onset. The window closes about 1.5 s after the load begins, because one late heartbeat must be forgiven as a pause. By then the lab has taken 7 s of work, and the roots are the slowest to do it.
With single claims the core also stays full long after the window has closed: TLS handshakes and comparisons were about a quarter of that profile, the start included.
Holding back a starved node's rounds of pulls gave 301 a second in one run, and refused more reads. We left it out, since it could stop a starved lab from healing.
The kernel's count of time spent waiting for a processor would tell a pause from starvation at once, and is the next thing to try.

## Where the starved core's time goes

We counted each node's dials, asks and parked frames for each second, with 60 nodes on one core and 1,000 single claims a second.

1. The roots take every publish on a sixtieth of the core, and their queues reach 9 s. The other nodes' are empty, so the better tree's median is often 0 and the window opens again.
2. Nodes then ask for claims that were only named, 400 to 700 times a second in all. A link asks for one parked frame in each round trip, so frames pile up where the window does not see them.
3. Watermarks lapse, and nodes that are not ready seek turns at random peers: 35 to 150 dials a second, each with a TLS handshake and a comparison. That keeps the core full though nearly all is refused.

With single claims, spares and changes of uplink are no cause: after the start there were under five of each in a run.

In 23d5671 a node that is short of processor also goes by the worse tree and by the wait for its second copies, and seeks no turn while its trees are whole. **That softens the collapse, and does not remove the regression.**
The runs took 12 to 15 s, on a machine whose load was 35 to 220, and one program's rate varied fourfold. So the parts' separate gains are not known.

| Single claims, 1,000 a second | Stored a second | p99, s | Reads refused |
| --- | --- | --- | --- |
| 6bb436f | 235, 574 | 2.8, 1.3 | None |
| Before (8ff39e1) | 66, 196, 190, 84, 88 | 19, 18, 9, 15; in one run some never came | 39 to 84% |
| No seeking when starved, alone | 340 | 7 | 25% |
| That and the worse tree | 162, 189 | 7.2, 5.4 | 0, 19% |
| And the whole wait for a copy, times 3 or 8 | 406, 597, 103 | 2.8, 1.6, 3.9 | 0, 0, 33% |
| And that wait only while peers answer (23d5671) | 212, 145, 227 | 5.0, 6.6, 4.7 | 13 to 31% |

In batches of 100 at 3,000 a second, 23d5671 stored 146 and 334 at a p99 of 10 and 8 s, with 63 and 27% of reads refused. The one run of 8ff39e1 beside it did not end in 40 s, so we do not know that this is better.

- The whole wait for a copy gave the best runs, but a starved node then refused publishes in a split. Capping it by the keeper's usual time did too, since the node's own pauses lengthen that.
- A grace of all the time lost, in place of a quarter, gave a p99 of 8 to 12 s in three runs. The asks seem to be what carries claims past a starved root.
- One ask for all parked frames gave 606 and 305 a second, both at 1.9 s, on top of the whole wait. We could not tell that from noise, and left it out.

Next to try, on a quiet machine: that one ask; the age of parked frames as part of a node's queue; and less work at the roots for each single claim.

## Wrong guesses

- *An unanswered heartbeat is a queue.* A link that is cut one way looks the same. It counts only while the echo still advances.
- *Each frame can be a job of its own.* Beside a pull, the live queue then got one frame for each of the pull's, and a heal refused publishes.
- *Both roots being slow is an overload.* The lab then refused publishes, and for that reason nobody moved. A node now excuses its uplink only if it is busy itself.

**23d5671 was taken out again.** It made the collapse with single claims milder, in very noisy runs, but may have made batches worse. It also let a node that is short of
processor refuse publishes when just one root is slow, which gives up the aim that comes first. The regression stands, and the three causes above are where to start.

Topic: Spreading claims
