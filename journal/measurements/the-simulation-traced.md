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

Topic: Tests
