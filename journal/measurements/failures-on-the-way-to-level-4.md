# Failures on the way to level 4

Topic: Tests

The whole of CI first ran on d068c2e4, beside other work that took the machine's load to between 90 and 400.

| Test | Cause | What was done |
| --- | --- | --- |
| `TestAPackedLogIsReadVerifiedAndRepaired` | A message of `verify` had been reworded. | Its words were put back. |
| `TestALabStartsWhileItsFirstNameserverIsDead`, six scripts, `TestEarlierReleases` | A lab of named members, or one made again, no longer founds itself. | They take the changelog's step. |
| `TestTheNodeGivesEveryListedFieldAndMetric` | Two new fields are left out when they have nothing to say. | The test knows that. |
| `TestTwoMachinesThatAreRolledBackTogether` | It waited for a `connected` that is now lower. | It waits for the lower one. |
| `TestPlantedBugs/no-flush` | Every node now notices the loss, and waits for the operator. | That scenario runs `found --again`, and the checker must still blame promise 1. |
| `TestExpiryThroughPowerCuts` | Bug 4302. | See its entry. |
| `TestExpiryThroughAllFaults` | Markings took 31 to 44 s where they had taken 9. It is taken for the rest of 1771. | Nothing: it is open. |
| `TestAZoneIsCutOffAndThenDestroyed` | Flushes on the shared disk took over a second, before any fault. That is inferred from its history. | Nothing. |

The second run, on b6c10b7c, stopped in its first minute: the type checker took two open cases, whose names start with K, for source.

The third, on 8b178a8e, had the machine to itself at first. The last two tests of the table passed in it. It was stopped once the journal's index proved out of date.
The fourth, on e79cfa2d, met [4422](../bugs/4422-a-tests-full-disk-got-room-back.md).
