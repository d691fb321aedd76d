# Checking the tests that were changed for level 4

A model that wrote none of the changes read each existing test, scenario, rule, planted bug and script that changed from de97a1f to b6c10b7c, and compared the manual with the promises of de97a1f. It asked whether the old test was wrong, and whether the new one is as strict. Verdicts come from reading, unless a run is named. No file of `test/checker` was altered, and no seed.

## Objections that stand

- **The cases of 3771 and 3773 prove nothing yet.** Their set-ups were changed, and we know of no run in which either new one fails without its fix. We ran 3773 on the fixed build, and it holds. We did not run 3771, whose proof is `AVersionDelaysNewsAndNeverCancelsIt`.
- **A test asserts a false page.** The row "a resolve that it did not see" of `AMovedPagerBelievesOnlyWhatIsLaterThanItsReports` had the right rule (409), and now wants the repeat. The trade for a missed page (3365) is fair, and 4241 is listed as open with a case. The row must go back when that is fixed.

## Objections that were met

| Change | Objection | Outcome |
| --- | --- | --- |
| `SidesThatBothCutHealWithoutRefusingReads`, `APolicyHardlySlowsAHeal` | They signed a new policy just before the heal, which stops cuts for a grace. We ran both without it on five seeds, and they passed. | Removed |
| The same | With `--now`, neither had the default path, on which only the majority cuts. | `ASideThatCouldNotCutHealsWithoutRefusingReads` |
| `workload.Audit` | It started again whenever a node accepted a claim, which would hide a late one. | Only on proof of a drop |
| `DamagedDisksExportOnlyOnceTheyHaveWhatTheyLost` | It had lost three refusals of an export, and 30 checked publishes. | Put back. A lone node's publishes are now `local`. |
| `AFleetWithOnePermanentNodeRefillsIt`, and its deleted rule | It needed the operator, against its name and the manual's "None of this needs you". | Renamed, documented, and listed as a break |
| `/readyz` | It was 200 only while a node answers reads, and now is so during a restore's hold. | Kept, so that publishes pass a balancer, and listed as a break |
| `Last-Event-ID` | It was promised to resume, and may now get 410 after a drop. | Listed as a break, with its step. The case after a rebuild is listed as open. |
| New caveats: half a restore after 30 s, and a secret in a subject's path or host | A caveat is no fix. | Listed as open, with cases |
| `DrainTakesAnAgentsTokenOrTheOperators` | Its name had become false. | Renamed |

## Accepted

| Tests | Why |
| --- | --- |
| `AFullDiskCutsAtOnce` and its two rules, `AnOldCopyKeepsNoParent`, the simulated collector, `ARetiredNodeHandsOverWhatThePolicyKeeps` | The old rules lost claims. Each asserts the new rule as exactly. |
| Three clock tests of `retention/machine_test.go` | They believed a leap after a grace, or on three hosts' word. The new ones bound a claim's true age. |
| `TheFarHorizonLeavesRoomForWhatTheLastCutKept`, `ExpiredClaimsThatComeBackDoNotMoveTheFarHorizon` | The same horizons, a round later. The round between is asserted too. |
| `ALabThatAReleaseCollectedKeepsItsHorizonAndPolicy`, `retain-behind`, `ForgettingKeepsTheLastCopyOfAClaimThatCannotHaveExpired`, `Judge`, `TwoMachinesThatAreRolledBackTogether` | Each had asserted a success or a trust that was not known to be right. |
| `AStalledBodyIsGivenUpAfterOneWait`, `FilesAsPeopleSaveThem`, the oracle of `next` | One exact answer for another, as their fixes require. |
| `ALeaderThatIsCutOffSparesOnlyItsOneCopyClaims`, `WhatTheOtherSideHasCollectedAndKeptIsCovered`, `ACopyBringsNoExpiredClaimBack`, `DrainHandsOverAnOldPendingClaim`, `strand` | Half a lab drops only under `--now`. The assertions are the same. |
| `ExpiryThroughPowerCuts` (4302) | Its faults now sign the policy again from 10,000 claims, which changes the workload. But its wait of a minute contradicted the rule that a busy lab waits until a quarter is due. We did not read the failed run's logs. |
| `AWithholdingUplinkIsBypassed` | It counts 0.4 s earlier. The code does let a child try a poor uplink again after 45 s. |
| `linkChanges`, `ASecondCopyDespiteItsHolder`, `ASpareThatIsNoLongerNeededIsDropped`, `TwoRootsThatCannotMarkAreLeft`, `OnlyYoungClaimsCrossToALaterCut`, the simulated store | They [measured the wrong thing](../bugs/1944-some-scenarios-fail-on-a-few-seeds.md). The limits are the same. |
| `ANewRootNamesWhatItPulledBeforeItLed`, `AStoredClaimsCopyExpiresThoughItsParentNeverCame`, `AnUpgradeThatIsCutShortStillFindsItsPlace` | Another way to the same state, with the same assertions. |
| `WhatOneNodeSavesFromACutReachesAll`, `WhatEveryChildHasLeftOutIsFetchedOnce`, `ANodeThatIsNotReadyPassesNoBacklogOn`, `ADrainLeavesTwoZonesWithEveryClaim`, `ABadPageCostsOnlyTheFramesOnItAndTheErrorSaysWhich`, `backup`, the tests of `covers`, alerts, the wire and rolling upgrades | Stricter, or with more cases. |
| The planted bugs `no-flush` and `resolve-expires-before-its-finding` | A new defence hid each from the checker, which must still blame the same promise. The power cut with no `found --again` still runs. |
| The rules "and for those heard within the grace" and "a late uplink is replaced" | Another scenario, and another spelling, for the same switch. |
| `--dir` in drains and restores, `found` after `--members` or `--authority`, the earlier releases' guides | They follow deliberate breaks. The guide of 0.2.0 cites a recent missing id, since one of 1970 now counts as expired. |
| `TheNodeGivesEveryListedFieldAndMetric` | It excuses only two new optional fields. |
| The tests of `sigtables` | They skip before Linux 6.5, where the product now shares no tables. |
| The open cases | Their runner has 10 minutes for more cases, and gates nothing. 1945's case went with its bug; we did not run it. |
| The cases of 3302, 3304, 3309, 3402, 3406, 3528 and 3621 | The same or stricter checks. Their authors report that the first four still fail at de97a1f. The others only follow new flags. |
| All other edits | New signatures, helpers, or the longer event id. |

The case of 3058 is unchanged, but now holds by a warning alone. Its proof is `AWrongClockNeitherStopsNorHurriesForgetting`.
The store's tests of expiry now run at level 4, so the former rules, which a lab uses until `upgrade finalize`, have less testing than they had.

Topic: Reviews and whole-lab checks
