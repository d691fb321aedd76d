# 189. Past 1,024 awaited parents, expired claims came back

Found by `TestExpiryThroughAllFaults` at 49f47b2. Three feeds announced two expired claims again. Nothing was lost, and no count was wrong.

The two claims were 7 ms apart, and nothing cited them. A node's stored cut had 1,024 spans, 154 of them joined, and one of those covered both. The workload mistypes one parent in 500. Those claims used to go with the disks that the test wipes,
but since [195](195-old-pending-claim-had-one-copy.md) they last, so the lab had about 1,200 awaited parents. A node that was a drop behind spared 38 claims more than the rest, we infer because its own parents made it join other spans, and the others took those back.

The list now holds 4,096. `TestThousandsOfAwaitedParentsSpareNoOtherClaim` fails at 1,024. **That moves the limit and does not remove it**: past it the same can happen, as one more way into [166](166-a-late-old-claim-goes-and-returns.md). Its case is `test/open/166-joined-spans-bring-a-claim-back.py`, in which a node that was away adds the 4,097th parent.

| Option | Why not |
| --- | --- |
| Undo 195 | It lets one lost disk take an acknowledged claim, which is worse than a repeat on a feed. |
| Stop listing a parent that nobody had at the last cut | A node that is away may have it, and would drop it on its return. |
| A node that is behind joins no more spans | The leader and its followers can still have merged their lists in different orders. |

`TestAnAwaitedParentIsNotCrowdedOutByOlderOnes` and the list's own test have four times the parents, so that they still pass the limit.

The cost falls on a lab with over 1,024 such parents, whose heartbeats grow by about 10 bytes for each, up to four times what they were.

Topic: Expiry
