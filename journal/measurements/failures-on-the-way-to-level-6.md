# CI's failures on the way to level 6

| Test | Cause | What was done |
| --- | --- | --- |
| `TestEachRuleHasAScenarioThatFailsWithoutIt`, for the search that ends with the other side's backlog | With [the heal's new rules](../design/the-heal-of-a-starved-lab.md), its scenario made 4.85 dials a node without that rule, under its limit of 5. | A limit of 4.5 showed the rule again, but a model that reviewed it saw it fail on six seeds of 24. As that model proposed, the mean of four seeds must now be under 4.75. It is about 4.0, and 5.2 without the rule. |
| `TestACutDoesNotLoadAllOfALargeFinding` | The test was new, and measured the whole process's heap, with the store's own work in it. | It counts what the marking holds. It then passed 15 runs of 15 on crowded cores, and caught two planted bugs of three. |
| `TestAvailability/EverySideTakesPublishes` | [The checker's bounds contradicted each other](../bugs/12860-the-checker-forgot-a-groups-runs.md). | The lower one follows the rule now. |
| Four packages of the store did not link | The build cache was pruned during the run. | Nothing. |

Outside CI, `TestExpiryThroughDamagedLogs -long` failed once on three cores of a machine with a load of 70. Its message was lost, and it has not been run since.

Topic: Tests
