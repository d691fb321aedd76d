# 1960. Claims that come back move the far horizon

Found by a model that tested a restore from outside. Five nodes had `--claims 1500 --total 7000`, and were wiped and restored from backups of 17,803 claims. The first cut kept 7,700.
But the restoring node spared its claims, and the others pulled them back. The second cut then kept 3,300: every old confirmed finding went, for good.

## The cause

The far horizon leaves room in the total for what the last cut kept. It measured that by counting the old claims that are held *now*. So whatever a restore, a heal or an old disk had brought back
counted as kept, though the next cut would drop it again. And the far horizon never goes back.

## The fix

A node remembers how many old claims its last cut judged and kept. Any more than that do not count towards the total until a cut has judged them. If they do stay, the cut after that makes room.

| Other option, none built | What is against it |
| --- | --- |
| Subtract the collector's count of unjudged claims | It misses those that are pulled after the drop, which were all of them on four of the five nodes. |
| Hold the far horizon still while any have come back | A few come back at most cuts of a lab with faults. |
| Save the number with the cut | It needs a new format. Without it a node that has restarted only proposes too little, for one cut. |

`TestExpiredClaimsThatComeBackDoNotMoveTheFarHorizon` kept 10 claims of a total of 40 before, in each of its three cases.

A lab's first cut still put the far horizon behind the newest `--total` claims, unconfirmed ones included. That was fixed as [3527](3527-a-restored-lab-drops-what-the-lost-one-kept.md).

Topic: Expiry
