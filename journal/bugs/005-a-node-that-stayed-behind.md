# 005. A node stayed a cut behind

Found by the history checker, in two long seeds on a crowded machine. [three-starved-seeds.md](../design/three-starved-seeds.md) has them. **It is still open.**

By reading, a node that is behind gives its marking up whenever the lab cuts again, and the lab waits for it only a grace and two markings. So one that marks at under a third of the others' pace could chase the lab for ever,
if cuts follow each other at once. That takes a grace of seconds, as in those seeds.

We tried to show it with five nodes and 300,000 claims, by letting the restarted node run for a tenth of the time, and then for 3%. It was ready after 5 s and 16 s. But the lab made no cut meanwhile, so that neither shows nor rules out the guess.
Letting the marking finish would not help, since no peer is at its cut any more. The seeds have not been run again.

At a67b6fd the case was ready after 6 s, again with no cut meanwhile. Since [004](004-expired-claims-come-back.md), a node that is behind marks again whenever another that is behind brings it an old claim, which can make its catching up longer.

## A third sighting, and a cause

`TestExpiryThroughAllFaults` failed at 0ce12e3, on a machine with about five runnable threads for each core. One node had missed a cut and then lost power. It was ready 60 s after the last heal, an instant too late.
This time its log ended with the drop: one marking had taken 71 s, where the other fifteen nodes took 15 to 25 s over the same one. So it was not chasing the lab, as we had guessed.

Two things set it apart. Its cache was cold. And a node runs on one processor unless it uses over half a core, which a starved node cannot. So each read from the disk had to win that processor back from the node's other work.
We ran that node's disk alone on four cores beside 16 busy loops, with about 400 publishes a second, once for each figure:

| A marking of 720,000 claims | As it was | Never narrowed |
| --- | --- | --- |
| Warm cache | 17 s | 14 s |
| Cold cache | 48 s | 21 s |

With no busy loops it took 7.5 s warm and 11.5 s cold. All include 5 s at a gentle pace.

A node that is behind now keeps all its processors while it marks. `TestOnlyANodeThatIsBehindStaysWideWhileItMarks` fails without that. It costs such a node a lock and a look at the clock for each step.
The bug stays open: the first two sightings logged no drop, so we cannot tell that they had this cause, and enough starving will outlast any minute.

## A fourth sighting

The same test failed at a471edd, with that fix in, while about eight threads were runnable for each core. The node had missed a cut and lost power, and was still marking 60 s after it started. Its marking before had taken 47 s, against 14 to 30 s on the nodes that we looked at.
The test has not failed in this way on a machine that was left to it.

## Shown on demand

The first guess was right too. In the simulation, with a step of 2 s and a grace of 30 s, one of six nodes restarts a drop behind:

| Its marking takes | It is ready after |
| --- | --- |
| 15 s | 16 s |
| 30 s | 31 s |
| 60 or 120 s | Not in ten minutes, in which the lab dropped 19 times |

The case now runs that. No rule on the slow node can mend it: it must mark once for each drop that it follows, and drops come faster. Only the lab could, by waiting longer than the grace, and then one sick machine would hold up expiry on all.
So it stays open. It cannot happen while the step or the grace is longer than a marking, and both are an hour by default.

## Built: a lab that waits longer each time

The wait doubled, up to 64 graces, with each cut that went ahead without a node which was present. In the simulation the node that needs 60 s was then ready after three minutes.
But with one node of four that could not mark at all, the others came to hold 30,126 claims in 20 minutes, under a policy that keeps 100. One sick machine would fill every disk, so it was not kept.

Left to try: have the slow node set its old claims aside and refill, which needs no marking of them.

Topic: Expiry
