# 166. An old claim that comes while the lab marks can go, and return

Found by the model that fixed [004](004-expired-claims-come-back.md), of which it is what remains. [Seal, then mark](../design/seal-then-mark.md) has fixed it. Before that we built a fix for publishes, heals and short restores, and left it out: with it, one flapping node could stop expiry in the whole lab.

## How it shows

A claim that is already due arrives after some nodes have marked and before others do, as in a heal or an import. The first spare it and the others drop it. Nodes at one cut then reconcile, so all hold it until the next round.
Nothing is lost and no count is wrong. But it reads 410 for a moment on those nodes, their feeds show it twice, and a list that is being paged can miss it. A restore does the same at every cut that falls within it, since only its own node spares what it brings.

## What we built

- No node drops by a marking that has missed an old claim. The last look is in the writer's own turn.
- A steady import would spoil every such marking. So a node that would have led puts the cut in force without dropping, which has all nodes refuse old publishes as they would after the drop. It marks again, and then leads.
- A marking for a cut in force stops at the first old claim that spoils it, and no longer at its end.
- No horizon stops a restore. Heartbeats say when one last ran, and a cut waits for that as it does for a heal.

| Other way | Why not |
| --- | --- |
| Make every marking strict, and no more | A steady import of old claims would stop expiry. |
| Make only followers strict | They would then drop what the leader has spared, and take that back. |
| Tell the missed claims with the awaited parents | It is a second late, and a large import would join the spans until they cover all old claims. |
| Judge each arrival | A prepared drop can only shrink. And an arrival can replace a decider that the marking has kept already. |

## Tests

The first case held with it. So did two tests on real processes, of a late claim and of a restore, which each failed three runs of three without it.

We also had two of four nodes take an old claim every 20 ms through a first cut, in some runs with a heal or a kill at that moment. Feeds repeated claims in all 12 runs before, 1 to 81 times, and in none of 12 after. In the three with a heal, 4 of 12 feeds ended early, and 1 before; we infer that a claim went before they had shown it.
With 20 restored claims and a step of 1 s, a feed showed each up to six times before, and once after.

## Cost

A cut takes two markings if an old claim came during the first, and the second is at full speed. Old publishes get 410 during it. With 300,000 claims the drop came after 6.6 s, and after 6.1 s before.
If all of them have one clock it came after 15 s, nearly all spent in the range tree. A restore can put a cut off by a grace or a minute. Heartbeats have one more field while one runs.

`TestExpiryThroughAllFaults` backdates claims throughout, and wants a cut within 60 s. **It failed its first run** for that: at a load average of 100 to 250 on 32 cores, one marking took 14 to 48 s.
A spoiled marking then still ran to its end. With that mended it passed its one run, but at a load of 30 to 60, so we cannot say which of the two helped.

## How it failed

A model that read the fix had one node of three come back again and again with backdated claims. Such a node has not heard of the owed cut, so it takes old publishes, and each of those spoils every marking. Nothing bounded the retries.

| Fault | First drop without the fix | With it |
| --- | --- | --- |
| A restart every 3 s, 300,000 claims of one clock | 22 s, 21 s | None in 100 s, and none in 45 s |
| Cut off for 12 s in each 15, 450,000 claims | 21 s | 42 s |
| The same, 750,000 claims | 38 s | None in 200 s |

A lab that drops nothing fills its disks, which is worse than a repeat in a feed. Not tried: to lead by an inexact marking once a cut has been owed for a grace or a minute.

## What it would have left

- A cut that has waited its time for a restore goes ahead as before, and the restored claims go and return.
- Past 4,096 awaited parents a node that was away joins spans, and spares what lies between: see [189](189-joined-spans-brought-claims-back.md). We built nothing for that.

A retraction between two markings does the same, and is [790](790-retraction-between-markings.md).

Topic: Expiry
