# The simulation, traced

Every failure that a second sweep of new seeds met, after [the first](the-simulation-on-fresh-seeds.md). [1944](../bugs/1944-some-scenarios-fail-on-a-few-seeds.md) has the causes.
Scenarios that failed on every seed, because the rules of expiry were being changed, are left out.

| Commit | What ran | Scenario | Seeds that failed |
| --- | --- | --- | --- |
| 076f519c | All but `AThousandNodes`, on 291386 and 699585 | | None |
| 076f519c | Eight known scenarios, on 1001 to 1030 | `ASlowRootOfACrowdedLab` | 1002, 1011, 1021, 1025, 1027, 1028 |
| | | `ALabThatStuttersDoesNotFlap` | 1029 |
| | | `ALabWhoseQueuesAreInItsSockets` | 1012 |
| 076f519c | The 215 cheapest, on 1001 to 1039 | `ANewcomerIsUnknownUntilItReachesTheLab` | 1005, 1008, 1016 and 1018, of the first 18 |
| | | `ASpareThatIsNoLongerNeededIsDropped` | 1015 |
| | | `OnlyYoungClaimsCrossToALaterCut` | 1018, 1020 |
| That, with the first fixes | All but `AThousandNodes`, on 1 and most on 2 | `TwoDistantSitesKeepUp` | 1 |
| | Six cheap ones, on 2001 to 2100 | `NodesThatAnswerAfterARaggedStart` | 2029, 2082 |
| | | `OnlyYoungClaimsCrossToALaterCut` | 2009 |
| | The 105 that take 0.5 to 3 s, on 3001 to 3027 | `AFloodOfAFastLab` | 3018 |
| | | `AnOverloadDuringASplit` | 3011 |
| | | `TheFirstRootSendsOnAFewBlocks` | 3026, by a fault of one of those fixes |
| | | `TwoRootsThatCannotMarkAreLeft` | 3011, 3014 |
| About d5fbd333 | The 60 dearest but `AThousandNodes`, on 4001 and 4002 | `AWithholdingUplinkIsBypassed` | 4002 |
| f9afb163, with the keeper's fix | The same, on 4003 to 4008 | | None |
| 61b1b042 | The cheapest on 5001 to 5030, and the 105 on 5001 to 5013 | | None |
| af209f09 | All, on 1 to 4 | | None |
| f8ca8c0b | Each rule switched off, on 1 | | None was missed |
| d7578dbe | All, on 1 to 4 | | None |

`ABacklogBehindASlowLinkStopsNoWatermarks` does not replay exactly: one build and seed agreed after 0, 0.8 and 1.7 s, of 20 allowed. It has not failed. We guess that random keys change the sizes of its frames.

## Rules that are caught by luck

Each rule was switched off on seed 1 and on seeds 11 to 16, at about 6738b0f1. Those that take over 4 s ran on fewer.

| Rule | Missed on | Now | Then missed on |
| --- | --- | --- | --- |
| A cut waits for those heard within the grace | All: half a lab no longer drops | Its scenario is `TheGraceForAnAbsentNode` | 0 of 20 |
| A node compares again after a cut | All: the holder of the copy told of the parent | No node tells | 0 of 20 |
| What another pull fetches is waited for | 7 of 20 | A case with slow children | 1 of 20 |
| A node that is not ready passes no backlog on | 3 of 6 | Three moments, since a search has the same effect | 0 of 20 |
| A handover is tried again | 1 of 6 | The audit cannot use up the error | 0 of 20 |
| A drain takes no zone twice | 1 of 6 | 16 cases and not 8 | 0 of 20 |
| A filling node pools nothing; a peer at a later cut is not spared | 2 of 20 each | Open | |
| A heal starts a search; a keeper makes an ephemeral node's receipts; a new root repeats; being held back starts a search; nodes stay ready until watermarks are back | 1 of about 7 each | Open | |

## Real processes on a crowded machine

CI at d068c2e ran at a load of over 200, on a disk that it shared. `TestAZoneIsCutOffAndThenDestroyed` failed on publishes that took over 4 s.
Its history has them at 0.7 to 1.3 s before the fault and after it, when reads took 10 ms, so we blame the disk's flushes. It passed twice on tmpfs. `TestExpiryThroughAllFaults` met [1771](../bugs/1771-frequent-voids-held-up-every-drop.md).

Topic: Tests
