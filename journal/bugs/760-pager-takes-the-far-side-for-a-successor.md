# 760. A pager that was moved in a split took the far side's state for a later one

**Found by** a model that tested the clients, in two forms. [480](480-one-order-for-a-findings-states.md) had foreseen the first.

**How it showed.** Two agents on one side confirmed a finding, and one on the other side observed it twice. Moved there, the pager reported a fall, though the lab's count went 2, 3.
And after a rise and a fall on one side, it did not page two earlier witnesses on the other until the heal.

**Cause.** A version was a total and a greatest clock. A state with as many claims and a later one passed for a successor, though it had other claims.

**Fix.** A version also has `by_node`: the number and greatest clock of the claims signed on each node. A split parts nodes, so each side is ahead in its own nodes' shares.
`exceeds` puts each share to the test that it puts the totals to. It also compares `earliest`, which is all that shows the lack where a remembered version has no shares.

| Option | Why not |
| --- | --- |
| Compare `earliest` alone | It would mend both cases as reported, but not a finding whose first claim came before the split, which is the usual one. That form showed on real nodes too, and is mended. |
| A digest of the ids | It tells that two sets differ, and not whether one holds the other. |
| A share for each origin | No more exact in a split, and an event would grow with its finding's count. |

**Tests.** `TestEveryTwoSidesOfASplitAreToldApart` compares every two states of four nodes' claims, with three patterns of clocks. Without the fix 1,698 to 2,026 of 6,400 pairs were misjudged, and with it none.
`TestAnEarlierFirstClaimShowsALackUnlessItMayHaveExpired` failed too. `TestAReplayedEventHasTheVersionThatItsFindingHadThen` now checks the shares as well.

**Cost.** About 60 bytes for each node that signed in a finding, in each event, each answer about one finding and the state file. Go's `client.Version` holds a map, so `==` no longer compiles for it.
If a report rested on a claim that died with its node, the finding's fall waits until that node is back or retired. Before, a later claim could hide the lack.

**What is left**, by reading. Two states that each hold a different part of one node's claims, with the same number and greatest clock or more, are not told apart. In a finding with claims from before the horizon, only clocks show a lack.
A report by an earlier release has no shares until a new watch names its finding: see [762](762-from-now-and-roots-dated-ahead.md).

Topic: Watches and the pager
