# Checking the tests that were changed for the new counts

A model that wrote none of the changes read each existing test, checker, oracle, rule, planted bug and script that changed from d8657268 to 7163c0f5, and compared the new rules with the promises of de97a1f. It asked whether the old test was wrong, and whether the new one is as strict. Verdicts come from reading, unless a run is named. No recorded workload was altered, and no fault test's seed or limit. We read the new tests in existing files, but few of the new files.
A second model, which wrote none of them either, did the same from 7163c0f5 to c7432cee, and judged the checker's `epochOf` again. No limit, timing, workload or seed of a fault test changed there.

## Objections that were met after the review

- **The open part of [4711](../bugs/4711-a-folder-that-moves-on-never-ends-its-hold.md) has no case at c7432cee.** `AStoppedRestoreHoldsReadsUntilItIsRunAgain` now restores only with `--latest`, since a whole folder's hold outlasts a forget. That is fair only while a case shows the rest. 32b2b883 deleted the case and gave no reason, and the known issues do not name the bug. The case has since been put back, and listed.
- **The checker's `epochOf` excuses too much below feature level 4.** Copies and derivations between make no difference there, yet they end an epoch. It should go by roots alone while only the former rules can apply. We found no test that gives the checker a policy below level 4. It now goes by roots there.
- **The fix of [4713](../bugs/4713-an-old-imported-block-is-never-copied-again.md) has no test.** `ABlockFromBeforeCopyBeforeIsAMereCopy` asserted that bug and rightly went, but nothing asserts the opposite. It now has one.

## Objections that were met

- **The story "conclusions from one job's files" no longer tests a tie.** All its later roots are now copies, so it wants no count, and it passed when conclusions tied no report to a run. The new story "a conclusion ties a report to its run" has each root in a finding of its own, and the old answer. We ran it: it passes, and it alone of its table fails with that break.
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
| The checker's `epochOf`, at level 4 | It was widened after two failed runs. Two answers may now differ if a derivation beneath a conclusion was withdrawn between them, or an earlier observation of a root's run came. The new rules require that, and each answer must still be within its bounds. It goes a little beyond the rules: it asks whether names connect a claim with a root, not whether that claim changed the count. We ran `ExpiryWithinTheGrace` once with both forms: the old made 1,820 comparisons between nodes, and the new 1,804. The failed runs' histories were no longer where the tests had left them, so only the change's author traced those. |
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
| `AListOfDroppedClaimsIsMadeAgainFromAnEarlierReleasesIndex` | It is milder: it no longer wants the horizon back. It was new, and asked for what [the design](../design/a-drop-is-one-fact.md) says that the index lacks. It still wants exactly the kept claims. |
| `import-rerun` | A panic at the same lines now stays closed, since the rule that reopened it made copies count. That is a fix undone in part, and the step asserts a wrong answer. 4734 is open, with a case. |
| `ASecondImportKnowsItsFileWhateverTheFirstLines` | The row "a refused line" went when its fix was undone. It is now the case of 4675b. |
| `VerifiersThatKeepAskingAndNeverAnswerTakeTurns`, the two tests of an upload's progress | One exact answer or header for another. The first had asserted 4691. |
| `AStreamIsPaddedUnlessItsCallProvesToBeDirect`, `AWatchThatIsBehindReadsTheRootsFindingOnce`, `ARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder`, `AJoinedBugIsShownByItsWholeGroup`, the case of 3459 | Stricter, or with more steps under the same bounds. |
| The cases of 3352c, 3555b and 4245b | They aim at what is left of each bug, with checks as strict. We did not run them. |
| All other edits | New signatures, fields, helpers or words. |

Only the store's oracle checks `open_nodes` and `open_methods`. Neither checker of recorded histories reads them.
In the store's tests, only a quarter of the seeds start under the former rules of counting, and `test/outsider` no longer has those rules.

Topic: Reviews and whole-lab checks
