# Standing back

## The problem

After a split every node pulled the backlog from the other side. Where the sides shared one link, it carried the backlog once for each node. Every pull was starved, so each node also asked
ten peers a second for a better one, and began again when it found one, behind the same link ([3100](../bugs/3100-a-heal-between-two-sites-starts-its-pulls-over.md)).

We gave the simulation a link that connections share evenly. It showed worse than the report had: three labs of seven had not agreed after five minutes.

## The rule

A pull already measures whether it is starved. If it is, and its peer is of the other side, the node drops it and pulls from its own side, whose nodes serve what they have so far.
Its side is the nodes that it covered as the pull began, so no zone need be set. The last by rank waits 2 s and the first nearly 6, so nodes leave one by one, and stop leaving once the rest are fed.
The first goes on, and tries another peer across only while over 4,096 claims are left ([5130](../bugs/5130-a-stand-shuns-quick-peers.md)). The wait for a list of ids now counts as starvation too, since on a crowded link a pull may never get as far as a block.

Nobody is told, and nothing is agreed. So the first may be dead, or unable to cross. A node therefore tries again after 8 s in which its side has brought nothing, or after a minute, with twice the patience.

Simulated, one run each, with the first form of the rule. A crossing is the link's bytes over the backlog's.

| Nodes | Claims a side | Mbit/s | One crossing, s | Agreed before, s | Now, s | Crossings now |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 12,000 | 250 | 0.3 | 7.3 | 5.9 | 17.5 |
| 40 | 12,000 | 25 | 2.9 | 117 | 11.9 | 3.6 |
| 40, under 100 claims a second | 12,000 | 25 | 2.9 | 122 | 12.4 | 3.7 |
| 30, at three sites | 8,000 | 25 | 1.9 | 108 | 13.8 | 6.5 |
| 120 | 8,000 | 20 | 2.4 | Over 300 | 15.1 | 5.4 |
| 60 | 3,000 | 5 | 3.6 | Over 300 | 24.2 | 6.6 |
| 20 | 8,000 | 3 | 16 | Over 300 | 39.6 | 2.5 |

## What the first form got wrong

- The first node was still starved, so it went on asking for a quicker peer. On 3 Mbit/s those comparisons took most of the link.
- The side that finished first then compared with the other, which was far behind. That is expensive and finds nothing, and 70 such requests were on the link at once. So an expensive comparison stands back too, and earns no more patience.
  With these two faults, 5 seeds of 10 had over seven crossings or no agreement in a minute. None of 16 has now.
- A stand that had lapsed came back when the node's own pull brought claims, and left the link idle for 8 s.
- In a lab that is only short of processor, watermarks lapse and small pulls wait seconds, which looked the same. A cheap pull now counts only if one of its frames was slow to arrive.

## Other options

| Option | Why not |
| --- | --- |
| Only two nodes of a zone ever cross | Not built. It needs zones, and on a quick link 400 nodes would wait for two. |
| Replace a pull only for a peer that has proved quicker | Not built. Each node would still cross, which is 58 s in the second row. |
| The first node of a side also looks for a side that is under a quarter of the lab, which starts no search | Built. With 1, 2 and 6 far nodes of 36, and 15 s to a crossing, it took 45, 34 and 36 s, against 45, 32 and 32 without. Removed. |

## Cost

No message has changed, and nothing on the live path. Nodes of earlier releases still cross, each for itself.
A node whose peer is slow for another reason stands back too, and loses up to 8 s if no other of its side is pulling. If the first has a slow peer, its side waits until it has changed.
The link is still full in the first seconds. In the runs of 120 and 60 nodes, two and one stopped being ready for a time.

Topic: Repair and readiness
