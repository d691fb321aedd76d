# 634. With both roots frozen, claims took over 1,050 ms on some seeds

Found by CI: `TestTwoFrozenRootsAreSoonLeft` gave 1,050.8 ms on seed 4, after a change that only shifted the simulation's random draws. The test then excused figures up to 1,080 ms.

**Cause.** A node leaves two silent uplinks after 600 ms. What it had published meanwhile had gone to its keepers, which were the frozen roots. A new tree link starts at the head of the log,
so nothing sent those claims again: they waited to be listed or pulled, and then asked for. By reading, that adds 325 ms of patience and part of a wave of 175 ms, and the limit lay inside the range of the sum.

**Fix.** `Spread.Start` sends a new uplink the node's own claims that no wave has brought back. Flow control already keeps that list, and bounds it.
`Spread.own` looks like the same list but would not do, since `Hurry` empties it into the uplink that is frozen.

| The worst node's p99, in 72 runs (24 seeds, 3 phases) | Median | Worst |
| --- | --- | --- |
| Before | 955 ms | 1,059 ms |
| After | 532 ms | 623 ms |

**Test.** `TestTwoFrozenRootsAreSoonLeft` has lost its excuse, and its limit is now 700 ms, so that it fails without the fix.

That test was also the scenario of the rule "a busy lab beats faster". With the fix, switching the rule off gives only 567 to 603 ms there. Its scenario is now
`TestManySlowNodesAreSoonLeavesOfBothTrees`, which gives about 170 ms with the rule and 900 without, on each of four seeds.

**Cost.** At each change of uplink, up to one window of the node's own claims may be sent twice. The protocol is unchanged.

The change also shifted the draws of `TestALongHealIsSharedOutAndRefusesNoPublish`, which then passed on two seeds of three with the rule "a busy neighbour is not compared with" off (12 comparisons a node on one, against a limit of 14).
That rule now has a scenario of its own, `TestANeighbourIsNotComparedWithUntilItsBacklogHasEnded`.

Topic: The mesh
