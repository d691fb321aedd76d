# Checking the tests that were changed for the new counts

A model that wrote none of the changes read each existing test, checker, oracle, rule, planted bug and script that changed from d8657268 to 7163c0f5, and compared the new rules with the promises of de97a1f. It asked whether the old test was wrong, and whether the new one is as strict. Verdicts come from reading, unless a run is named. No recorded workload was altered, and no fault test's seed or limit. We read the new tests in existing files, but few of the new files.

## Objections that stand

- **The story "conclusions from one job's files" no longer tests a tie.** All its later roots are now copies, so it wants no count. We made conclusions tie no report to a run, and it passed. With each root in a finding of its own it keeps its old answer, and fails with that break.

## Objections that were met

- **No test of `internal/api` reads a padded stream.** Its raw calls now send `TE: trailers`, which takes them off the path that curl and browsers get. We made streams write no padding, and the whole package passed. So the test of 3152 shows only that padding is chosen. It now reads a stream.
- **The case of 4008 cannot reach its check.** Its set-up needs the resolve to have expired, which the fix prevents. The proof of the fix is `ATotalLeavesTheLatestFixedBugsTheirResolves`. The case is removed.
| Change | Objection | Outcome |
| --- | --- | --- |
| `MCPResolvesAndSeesARegression` | A new test had overwritten its file. | Put back unchanged |
| The story "a copy uses no run" | With its new answer it no longer tested its name. We let copies use their runs, and it passed. | Set up anew with its old answer. We ran it with that break, and it failed. |

## Accepted

| Tests | Why |
| --- | --- |
| The store's oracle, `test/checker` and `test/outsider` | They follow the [new rules](../design/judging-a-root-at-home.md). Those replace what the reference said of conclusions and of a run's time, which contradicted the other pages. The oracle is exact under both sets of rules. The checker allows either only while a recorded `upgrade finalize` spreads. |
| The checker's `epochOf` | It was widened after two failed runs. Two answers may now differ if a derivation beneath a conclusion was withdrawn between them, or an earlier observation of a root's run came. The new rules require that, and each answer must still be within its bounds. We did not read those runs' histories. |
| The stories of a retracted step and of a copier who concludes first, and those of builds | One exact answer for another. Both sides of a resolve's time are still asserted. |
| The planted bugs `conclusion-outlives-its-roots`, `old-run-reopens-a-finding` and `an-old-build-reopens-a-finding` | They moved with their code. We ran them at 47fcfc20, with `one-fresh-root-serves-all-findings` and `only-the-first-run-is-used`, which the new rules might have hidden. The checker caught all five. |
| The rules "what a wave names is asked for", "a keeper that has refused once is soon tried again" and "a restore waits until all have heard of its hold" | Another scenario or spelling. We switched each off, and its scenario failed. |
| `LogsThatShareNoRunHaveNoConclusionJudgedAgain`, which is new | Its bound rose from 2.5 MB to 11.5 MB for the race detector. We had every conclusion judged again, and it failed with 41 MB. |
| `AHoldLastsUntilItsRestoreHasEnded` | It had asserted the lapse that served half a restore. A killed restore now needs the operator, which is a break. |
| `Judge`, `WhichDisksAreOldAndWhichOwe`, `ACopyIsNotCoveredUntilItsOriginalIsRuledOut` | Each had asserted a trust that was wrong. One row is milder: a damaged outer manifest after a clean stop is doubted, and no longer lost. Four new rows bound that. |
| `AVoidKeepsItsClaimsWithKeysUnlessTheyAreAFlood`, `void-misdated`, `PagesOfASearchCrossBlocks`, `MCPAnswersAreShortAndLeadToTheRest` | One exact answer for another, as their fixes require. |
| `ABadSectorThatARebuildHasPassedIsGivenUpOnceTheHorizonHasPassedIt`, the two tests of a watch that is gone, `APolicyReachesANodeWhoseDiskFilledWhileItWasIdle`, `renewPolicy`, `ATokenInAnyTextIsRefusedAndNotRepeated` | Another way to the same state, with the same assertions. |
| `AKeeperThatRefusesOnceIsSoonAskedAgain`, `AHolderThatLacksWhatItIsSentIsPassedOver`, `AWatchPassesOverOnlyTheFixedBugsOfARestore`, `ACopyFromTheLastRunShowsThoughItIsWrittenOverTheFolder`, `checkList`, the case of 3005 | Stricter, or with more cases. |
| The cases of 3454, 3526 and 4190 | Their set-ups now aim at what is left of each bug, with the same checks. We did not run them. |
| `NoDateEscapesAVoidOfThePresent`, `ImportsThatRacePastAResolveCountOnce` | They were new, and went when their fixes were undone. 215 and 3265b are open, with cases. |
| All other edits | New signatures, fields, helpers or words. |

Only the store's oracle checks `open_nodes` and `open_methods`. Neither checker of recorded histories reads them.
In the store's tests, only a quarter of the seeds start under the former rules of counting, and `test/outsider` no longer has those rules.

Topic: Reviews and whole-lab checks
