# The simulation on fresh seeds

The aim was that the whole simulation passes on 30 fresh seeds, and the scenarios of flow and heals on 100. **That is not met.** Fourteen tests failed in the sweep, and three of those are mended.

## What ran

There were 18,770 runs, on seeds from 21001 up. Each test that was there at A ran on at least 30 seeds. Of the 107 tests of flow and heals, each ran on 100.
The machine was busy, so the sweep went on from one build to the next, and no one build had all of it. [The table](the-simulation-on-fresh-seeds.csv) has each test's seeds on each.

| Build | Its mesh and simulation | Beside the sweep |
| --- | --- | --- |
| | 4b02af00 | All tests on seed 20001, and some cheap ones on the next few |
| A | As at cdaca993 | |
| B | 9f3c5e24, mostly as it was before cce5d847 and 6977734c. Its check of watermarks excused [1945](../bugs/1945-a-refilled-node-is-counted-without-its-old-claims.md). | Seeds 1 to 4 passed, but for a new scenario's first form. One rule was not caught. |
| C | 9f3c5e24 with that check put back | Seeds 1 to 4 passed. On seed 1, each rule with a simulated scenario was caught. |

## Every failure

| Test | Seeds | |
| --- | --- | --- |
| `NewRootsMakeUp` | 10 of 20001 to 20048, at 4b02af00 | Fixed: [1940](../bugs/1940-a-new-root-kept-back-what-it-had-pulled.md) |
| `APullThatBringsNothing`, once it was mended | 2 and 9, before A | Fixed: [1941](../bugs/1941-a-peer-that-brought-nothing-was-asked-again.md) |
| The same | 13 and 15 | The set-up took for granted that a wiped node pulls from the liar. It now wipes it again if not. |
| `TheSecondTreeCarriesNoBlocks` | 21004 to 21006, on A | Fixed: [1942](../bugs/1942-the-second-root-followed-between-two-waves.md) |
| `PeersThatAreAllSlow` | 21008 and 21051, on A | Fixed: [1943](../bugs/1943-several-pulls-asked-to-replace-one.md) |
| `APeerThatKeepsBack` | 21005, 21013 and 21025, on A | The check wanted no link with the liar, which may dial its keeper again. It now allows that link, and wants the shunning logged. |
| `ALostDiskMakesNoMajority` | 21024, on A | Open: [1945](../bugs/1945-a-refilled-node-is-counted-without-its-old-claims.md) |
| Ten others | | Open: [1944](../bugs/1944-some-scenarios-fail-on-a-few-seeds.md) |

## Rules that were caught by luck

`-rules` now heeds `-seed`. We ran each rule on seeds 1 to 4, so one that is missed on a tenth of seeds may well remain.

| Rule | Missed on | Now | Caught |
| --- | --- | --- | --- |
| A pull must bring claims | 3 of 6 | The liar really keeps its link open. | 12 of 12 |
| A late zone is passed over as one | 10 of 12 | The publisher had been a root, with one keeper. A second lab gives it two. | 30 of 30 |
| A second candidate is linked from the start | Seed 2 | `ARootLinksToASpare` | 12 of 12 |
| A root, or a node that is not ready, sweeps faster | Seed 2 | 20 more starts, in which its peer cannot find it | 30 of 30 |
| The nearest zone is linked | Seeds 3 and 4 | `EveryZoneIsLinked` | 30 of 30 |
| So is a zone whose nodes have failed lately | Seed 4 | The same. With 5 nodes to check and not 25, it was missed on 4 of 30. | 30 of 30 |
| Old watermarks only slow a caller that waits | Seed 4 | `AWindowThatOnlyOldWatermarksHaveShut` | 30 of 30 |
| A link skips what it is far behind on | Seed 4 | `ALinkThatIsFarBehind` | 12 of 12 |
| A makeshift uplink is left | Seed 4 | `AChildGoesBack` | 30 of 30 |
| A pending claim goes to the first keeper | Seed 1, on B | `APendingClaimGoesToTheFirstKeeper` | 30 of 30 |

A scenario that times an outcome is open to luck, since the lab has many ways to it. One that looks at the link or the frame itself is not, and is mostly far cheaper.

## What it costs

A seed takes about 19 minutes of a busy machine's processor, and `AThousandNodes` a fifth of that. The profile is flat, and most of it is the product.

Frames are now made in one buffer and decoded in place, an event allocates nothing, and the set of ids takes the newest without a search. On three tests, with the same margins, that took 12.6 s to 11.6, and 12.4 to 11.1.
We did not time each alone. A build guided by the profile gained nothing: 11.3 s against 11.1.

Topic: Tests
