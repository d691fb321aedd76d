# 712. Small backlogs queued for turns at an idle peer

Found by a model that tested the fix for [bug 517](517-healed-nodes-crowd-a-slow-one.md), which caused it. It was never released.

**How it showed.** On real processes, a hub and its branches, each on a line of 1 Mbit/s with a round trip of 200 ms, are cut off for 8 s, in which the hub takes 4,000 claims.
Those fit through each line in about 22 s. After 60 s some branches still lacked them.

**Cause.** A backlog of over 64 claims needed a turn if its comparison had taken 0.5 s. That was meant to show a slow peer, but round trips and the puller's own line count in it too.
A peer grants two turns, and one more for each 10 s, and each holder kept its turn for as long as its own line took.

**Fix.** The rule is gone.

| Seconds to one digest, 12 nodes, on a loaded machine | With the rule | Without it | Before either change for 517 |
| --- | --- | --- | --- |
| Branches reach only the hub, 3,000 claims | 56 | 21 | 21 |
| The same, 4,000 claims | | 27 | |
| All reach all, 4,000 claims | 68, 68, 84 | 33 to 62, nine runs | 29 to 60, thirteen runs |

In the last row, the branches that start late fill at half the rate of their lines, in every build. The runs without the rule were slower on average than those before, 49 s against 36.
We found no cause for that: the change that was kept for 517 acts only once a node has repaired over 4,096 claims. This tail is noted in [bug 713](713-large-backlogs-queue-on-narrow-lines.md).

**Test.** `TestSmallBacklogsOfSlowPullersDoNotQueue`, in the simulation, agrees in 25 s on each of four seeds. With the rule it has not after 40 s on any of them.

**Cost.** Bug 517, which has shown only in the simulation, is open again.

Topic: The mesh
