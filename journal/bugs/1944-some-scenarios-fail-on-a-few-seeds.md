# 1944. Some simulated scenarios fail on a few seeds in 100 (open)

Found by [a sweep of fresh seeds](../measurements/the-simulation-on-fresh-seeds.md), on which each ran 30 to 100 times. Nothing is lost, and no answer is wrong.
But together they fail about one seed in four, so a change that shifts all of the mesh's random draws is likely to fail one of CI's four.

| Test | Seed | What failed |
| --- | --- | --- |
| `ALabThatStuttersDoesNotFlap` | 21006 | 24 changes of link against 20. The median is 6. |
| `APolicyHardlySlowsAHeal` | 21013, 21026 | 14.9 s against 14.4, and 14.2 against 14.16 |
| `ASlowRootOfACrowdedLab` | 21015 | 606 ms against 575, with a slow link |
| `NodesThatAnswerAfterARaggedStart` | 21018 | One start of 3,000. The root took a claim to have been pulled, and only named it, so its child waited a grace. |
| `AnOverloadDuringASplit` | 21022 | No agreement in 9 s. The median is 6.3. |
| `OneNodesBacklogReachesAllSoon` | 21026, and 21007 as the case ran these ten on 21001 to 21010, on build C | One node refused reads for 0.7 s. |
| `ASecondCopyDespiteItsHolder` | 21029 | A root's second publish had no second copy in 10 ms. |
| `ALabWhoseQueuesAreInItsSockets` | 21030 | The second root refused reads. |
| `RootsCannotStopAudits` | 21033 | No agreement in 60 s. A feigned heal allows an audit every 30 s, and one node spent its first on a peer that lacked the claim too. |
| `AFloodOfAFastLab` | 21083, on build B | 65.55 ms of work waited, against 65. |

Seeds are those of build A, unless stated. Only the two with a cause above were traced, and no fix was tried. The case is in `test/open/long`.

## The causes

A later model replayed these seeds on build A with a log of every frame and pull, and [swept new seeds](../measurements/the-simulation-traced.md), which found more scenarios.

Faults of the product:

| Scenario | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| `RootsCannotStopAudits` | A heal put off every other audit, and the rest all went to random peers. | The audit that was put off is made with the next, of the uplink if the node is level with it. | `AnUplinkThatFeignsAHealIsAuditedToo` |
| `OneNodesBacklogReachesAllSoon` | A node that rejoins sent the last 2 s of its log as live claims, however many. No window limits a node that is alone. The trees queued 5 s of work, and watermarks lapsed. | More than a full wave of those is left for the pulls, which fetch them anyway. | `WhatANodeTookAloneIsOnlyPulled` |
| `ASlowRootOfACrowdedLab` | When a late first wave came at last, the second root only named claims that it had held for a wave and a grace. Nodes that lacked them waited another grace. | It sends those whole. | This scenario, on 6 seeds of 30 |
| `NodesThatAnswerAfterARaggedStart` | A pull overtook the publish, so the root only named the claim. | A claim that is pulled alone is sent whole. | `ALoneClaimThatIsPulledSpreadsAtOnce` |
| The same | The second root repeated a new claim to one new child, the first root, which took that for a wave to all. | It repeats only what the first tree has had a grace to bring. | This scenario, on 2 seeds of 100 |
| `AnOverloadDuringASplit` | Small pulls from a peer of the same side used up the 800 ms in which a node asks only for a peer that serves no other. Two then shared one while another was free, and took 13 s and not 11. | After a split a node passes over such pulls. We first only left their time out, and seed 3011 still failed. | This scenario, on 1 seed of 30 |
| `ALabWhoseQueuesAreInItsSockets` | Flow control holds the lab at what the first root can do. The second root, once late, got most claims both by a wave and as a keeper: 11,000 repeats against 4,000. So it fell further behind, until its watermarks lapsed. | In an overload, a keeper whose group was slow and had many repeats leaves out for 400 ms the blocks that it is not asked about. Its oldest watermark was 3.8 s in nine seeds, and is 2.2 in twelve. | This scenario, on 1 seed of 30 |
| `TwoDistantSitesKeepUp` | Each packet that was sent again counted against the uplink, so children kept moving. | A heartbeat that was made in time may come 250 ms later. | `AnUplinkIsNotLeftForPacketsThatAreSentAgain` |

These cost a few blocks that come twice, and an audit more in each 30 s of a heal. An uplink whose link is only a little slow is left later. In the simulated overload of starved nodes, the p99 of batches went from 720 to 840 ms, and the capacity used from 91% to 95%. None of it was timed on real nodes. No message changed.

Faults of the tests, whose limits are as they were:

| Scenario | What was wrong | Now |
| --- | --- | --- |
| `ALabThatStuttersDoesNotFlap` | It summed the lifetime changes of the nodes that were awake, before and after, and those were different nodes. Of its "24", about 2 were real. | It counts paused nodes too. |
| `ASecondCopyDespiteItsHolder` | The slow holder's delay was drawn from 0 to 1 s. It once answered in 35 ms, and was rightly asked again. | Its disk stops for the whole second. |
| `ASpareThatIsNoLongerNeededIsDropped` | It counted a link that a root had dialled, for which this node was the spare. | It counts the node's own. |
| `OnlyYoungClaimsCrossToALaterCut` | The simulated store's `Verify` gave no ids, so an inner node passed on an expired claim that a real one holds back. We first blamed the claim's date, wrongly. | It gives them. The claim is dated a microsecond before the horizon. |
| `TwoRootsThatCannotMarkAreLeft` | It took the moment in which a cut spreads for the roots' being left behind, when they had already marked for that cut. | They must be behind for 5 s, which count as part of the wait that follows. |
| `AWithholdingUplinkIsBypassed` | It counted the liar's children after 45.4 s, and a child may try a poor uplink again after 45. | It counts them at 45 s. |

## Wrong guesses

- That the second root's lag was hidden from flow control. Having it report the age of its watermarks changed nothing: it already reports 1 to 3 s, and the worse tree is capped on purpose.
- That overdue blocks can always go ahead in a frame of their own. A large lab then took one straggler for a late first tree.

## Still open

**`AFloodOfAFastLab`** fails on about 1 seed in 60. All its nodes are equally fast, so a queue that the onset leaves at the leaves hardly drains. Flow control acts only once the median node is 225 ms behind.
That is the cause of [818](818-overload-tests-fail-on-some-seeds.md), and a lower target would cure both, at a cost in speed. Keeping the least trip from rising while the lab is behind changed nothing.

**`APolicyHardlySlowsAHeal`** was not traced. Under the new rules of expiry it passed on 31 seeds, with a tenth to spare.

**`ANodeThatHasItsBacklogSeeksNoMorePeers`** failed on seed 105 at 48e8207f. It was the only failure in a sweep of seeds 101 to 108, which was stopped about a third of the way through.
We traced a like failure of a later draft, with 5.75 dials for each node against 5.5. Every dial was by a node whose search had rightly ended, to a member of its trees. So the count takes in pulls that are no search, probably from neighbours as the trees re-form.
Left to try: count the two kinds apart.

Topic: Tests
