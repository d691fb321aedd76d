# Every promise, and what held it

> Superseded by [The promises at feature level 3, and what checks each](promises-at-level-3.md).

The list behind [final-check.md](final-check.md), drawn from the README, `docs/` and the interface that outside programs are
written against. Speeds are left to docs/internals/performance.md. Test names leave out `Test`.

- A bare name is in `test/`, which shares no code with the product.
- A name with a package is the product's own test. It was matched by its name and run, not read.
- *Probe* is a throwaway script that tried the statement on the built program. *Faults* is the fault tests of docs/guarantees.md.
- Probes of rows up to 77 were made on 7ddb540. Those of rows 19, 30, 41 and 67 were repeated in part on 9ba244b, as the index had changed.
  Rows that had only a probe now have a test in `manual_test.go`, or were probed again after the rebuild. Where a row names a test too, its probe was not repeated.
- *Expiry* is the tests of `retain_test.go`. *Lab* is the recorded run on [real machines](real-machines.md).

| | Promise | Held by |
| --- | --- | --- |
| 1 | A 201 survives any crashes, and the loss of one disk | Faults, `StoredMeansASecondDisk` |
| 2 | A 201 survives a power cut | `PowerCuts`, lab; store: `NoAcknowledgedClaimIsLostToPowerCuts` |
| 3 | The second copy is on another host, and a retry asks afresh | `StoredMeansAnotherHostAskedAfresh`, `AHundredNodes` |
| 4 | The `host` setting says what another host is, however it is spelt | `TwoSpellingsOfAHostAreOneHost` |
| 5 | `local` comes after 2 s, survives a crash and spreads | Faults, `AColdStartNeedsAMajority` |
| 6 | `pending` survives a crash, has no count and is in no finding | Faults, `APendingClaim` |
| 7 | A failed fsync is never acknowledged | store: `AFailedFlushIsNeverFollowedByAnAcknowledgement` |
| 8 | A hash matches its content; a flipped bit is never served, and is repaired | Faults, `FlippedBits`. Broken for a log segment's header until 3f057d0 |
| 9 | A full or read-only disk refuses publishes, gives no old count, vouches for nobody, and recovers | `FullDisk`, `FullDiskUnderLoad`, `AFullDiskGivesNoOldCountAndVouchesForNobody`, `AReadOnlyDiskGivesItsReason` |
| 10 | No claim is accepted before its ancestors | Faults |
| 11 | Inherited fields never change, and drops last | Faults, `RelaysInherit` |
| 12 | Forged, altered, non-canonical and foreign blocks are refused | `BlocksOfAnEnrolledSigner`, `ExportAndImport` |
| 13 | A peer's bad block changes nothing; a stranger gets nothing | mesh: `BadBlocksEndTheLinkAndChangeNothing`, `StrangersGetNothing` |
| 14 | A claim's count equals the origins beneath it | Faults, `FiveHundredEchoesCountOne`, `DeepChain` |
| 15 | No relay, summary or rebuttal raises a finding's count; `cited` and `claims` are exact | Faults, `Findings` |
| 16 | `/roots` and `/compare` are exact, and the relation is the first that fits | Faults, `RootsAndCompare` |
| 17 | Past their deadline they give 503, never a part | api: `PastTheDeadlineThereIsNoNumber` |
| 18 | A revoked agent leaves every count, stays a root, and gets 403 | `RevocationLowersCountsOnEveryNode`, `RevocationDuringASplit` |
| 19 | A revoked node's agents leave the counts, and no peer talks to it | cluster: `ARevokedNodeIsShutOutAndItsAgentsUncounted` |
| 20 | A moved or rekeyed agent is one origin, and its old token ends | `AMovedAgentIsOneOrigin`, probe |
| 21 | The roster follows enrolment and retirement; a retired node's observations count | `TheRosterChanges` |
| 22 | A claim with missing parents waits, or gets 409 | Faults, `APendingClaim`, `ACrashDuringReleaseLosesNoOrphan`; store: `AClaimIsNeverReadAsWaitingForNothing` |
| 23 | The pool holds 2,000,000 claims, and 800,000 from one agent | `ManyOrphans`, `OrphansOfInventedParents` |
| 24 | A full pool refuses openly; only an operator can purge it | `AFullPoolRefusesOpenly`, probe |
| 25 | Connected nodes agree within 60 s of a heal | Faults, `Heal`, `ACrowdedHealBringsItsBacklogOnce`, lab. On 800 nodes it was **broken** on 7ddb540. On 89595a9, with a policy, digests took 79.5 s. **Broken** on 93d8228: 150 s, and on 3409d2f: 78 s. On d5bfaaa 57 s, and unequal again for 9 s of a cut |
| 26 | One working link joins two sides | `OneLinkJoinsTwoSides`; simulation: `OneLinkIsLeftAsASplitBegins` |
| 27 | Both sides of an even split answer, a side under 45% refuses reads, and every side takes publishes | `Availability`, `ASmallSideOfASplitRefusesReads`, lab |
| 28 | A peer that lies or withholds cannot stop agreement | mesh: `FalseFingerprintsAndWithholding` |
| 29 | A wiped or restored node refills before it answers | Faults, `InterruptedRefill`, `AnOldDiskDoesNotFork` |
| 30 | A pause ends readiness, also for a read sent during it | `APausedNodeCatchesUpFirst`, `APauseGivesNoOldCountAtFullCoverage` |
| 31 | A cold start needs a majority, and a first start every founder | `AColdStartNeedsAMajority`, `AWipedNodeWaitsForItsPeer`, `AFirstStartNeedsEveryFounder` |
| 32 | While catching up, publishes have no count, and reads need `stale=true` | `AColdStartNeedsAMajority`, probe |
| 33 | An open stream holds its events back meanwhile | api: `AStreamHoldsBackWhileCatchingUp`, probe |
| 34 | `--assume-ready`, or retiring the dead, ends the wait | `AssumeReady`, probe |
| 35 | The promises hold with any clocks | `SkewedClocks` |
| 36 | Ids follow from the payload, sort parents first, and repeat with the same `at` | `IDs` |
| 37 | The written format gives the same blocks and finding ids | `TheWrittenFormatGivesTheSameBlocks`, probe |
| 38 | The log and the record files are laid out as written | `TheLogAndTheRecordFilesAreLaidOutAsWritten` |
| 39 | Records and frames are laid out as written | identity: `ARecordIsLaidOutAsDocumented`; wire: `TheLayoutIsAsDocumented` |
| 40 | An unknown version is refused by name | `TheLogAndTheRecordFilesAreLaidOutAsWritten`; probe (export); claim, index, wire: their own |
| 41 | A lost index is rebuilt | store: `AnUnreadableIndexIsRebuilt`, `AnIndexFromAnotherLogIsRebuilt` |
| 42 | Subjects and verdicts are normalised, and bodies kept byte for byte | `TextIsNormalised` |
| 43 | Each limit is inclusive, and the largest legal claim fits | `LimitsAreInclusive`, probe |
| 44 | A bad request is a problem document that names the field, and changes nothing | `BadRequestsNameTheFieldAndChangeNothing` |
| 45 | `null` is absent; repeated names and lone surrogates are refused | `OddRequestsGetTheListedCodes` |
| 46 | 400, 404, 405, 409 and 413 come as listed | `OddRequestsGetTheListedCodes` |
| 47 | Load past each bound gets 429, and a stalled caller is dropped | api: `PublishesPastTheBudgetGet429`, `NoCallerHoldsAConnectionByStalling` |
| 48 | Every `/v1` call needs a token; the open calls show no claim | `EveryCallNeedsAToken` |
| 49 | A batch answers in order, and one bad item stops no other | `Batch`, probe |
| 50 | Findings and claims are filtered, ordered and paged as written | `Findings`, `ClaimLists`, probe. Until a4fda62 the manual misstated the order under `agent` and `finding` |
| 51 | An explanation has witnesses, shared evidence, the uncounted, echoes and rivals | api: `Explanations`; store: `EvidenceIsSharedOnASecondObservationAndNotByAnHonestRerun` |
| 52 | A lineage is folded, and says when it is cut | api: `EachDrawnNodeReachesExactlyItsRootsUnlessCut` |
| 53 | The feed gives parents first, resumes with no gap, and gives 410 for a lost history | Faults, `Feed` |
| 54 | A watch tells each finding that stands, rises or falls | `Watch`, `WatchResumesAmongStandingFindings`, probe |
| 55 | A stream opens with an id, and has a comment every 15 s | api: `AQuietStreamHasHeartbeatsAndOutlivesEveryDeadline` |
| 56 | Blocks are imported in any order, with an answer for each line | `ExportAndImport`, probe |
| 57 | Digests are equal exactly when claims and membership are | `StatusAndDigest`, `RevocationDuringASplit` |
| 58 | The status, roster, records and metrics have every listed field | `TheNodeGivesEveryListedFieldAndMetric` |
| 59 | The metrics port serves nothing else | `TheNodeGivesEveryListedFieldAndMetric` |
| 60 | `cluster init` deals nodes in turn, keeps to its ports, and keeps secrets private | `ClusterInit`, probe |
| 61 | `cluster up` starts a lab, and SIGTERM stops a node cleanly | `ClusterUp`, faults |
| 62 | `demo` exits with 0, also from an archive and after `go install` | `DemoCommand`; deploy: `TheDemoPassesFromAnArchive` |
| 63 | `verify` passes a sound node, and fails a damaged one | Faults, `FlippedBits` |
| 64 | Commands have their listed flags, `--json` and exit codes | `CommandsEscapeTextAndExitAsListed`, probe; cmd: `Scripts` |
| 65 | Commands escape control characters, and warn of a partial view | `CommandsEscapeTextAndExitAsListed` |
| 66 | `diff` lists exactly the ids that differ | nodediff: `DifferenceIsExact`, probe |
| 67 | A restore brings back ids, counts and revocations; a cut export says so | deploy: `TheOperationsGuide`; client: `ACutExportIsAnError` |
| 68 | An import reads files as people save them, and names a bad line | `ImportCommand`, probe |
| 69 | SARIF results are resolved and skipped as written, and count once an agent | `ImportCommand`, probe; sarif: its own |
| 70 | MCP has its listed tools, leads with the count, and marks text as untrusted | `MCPCommand`; cmd: `MCPMarksOtherAgentsText` |
| 71 | MCP refuses recalled facts and unknown parents, and a retry adds nothing | Probe; cmd: `MCPGuards` |
| 72 | The clients pin `at`, retry, and resume streams | client: `EveryAttemptSendsTheSameClaim`, `StreamResumesAfterItsLastWholeEvent`; python: `PythonPackage` |
| 73 | The page needs a token for data, keeps text as text, and says what it cannot see | web: `FilesNeedNoTokenAndDataDoes`, `AnAgentsTextStaysText`, `ThePageSaysWhatTheNodeCannotSee` |
| 74 | A new agent works without a restart; an unknown setting is an error | identity: `KeyringFollowsItsFolder`; node: `BadSettingsAreRefusedByCause` |
| 75 | The operations guide works as written, but for SSH and systemd | deploy: `TheOperationsGuide` |
| 76 | The alerts and the dashboard use metrics that exist | deploy: `EveryMetricThatWeNameIsServed` |
| 77 | Packages import only in the stated order | root: `PackagesImportOnlyEarlierLayers` |
| 78 | A new node counts in no fraction until it has been level | `Availability`, `TheRosterChanges` |
| 79 | An overloaded lab answers publishes with 429, and serves reads; one frozen node, a pause or distance is no overload | api: `AnOverloadedNodeRefusesPublishesAndServesReads`; simulation: `AnOverloadedLabRefusesWhatItCannotTake`, `OneSlowNodeIsNotTheLabsLag`, `APauseIsNotLag`, `DistanceIsNotLag`, `ALabWhoseQueuesAreInItsSocketsKeepsUp`. **Missed** where nodes share too few processors: [some reads are refused](../design/old-watermarks-in-an-overload.md) |
| 80 | A peer that never reads costs little memory | mesh: `AFetchEndsThePeersPullOnAnotherLink`, `UnreadAnswersAreBoundedOverAllOfAPeersLinks` |
| 81 | No node serves many in a heal | simulation: `ALongHealIsSharedOutAndRefusesNoPublish`; lab |
| 82 | Peers use BBR where the kernel has it | mesh: `APeerSocketUsesBBRWhereThereIsAny`; probe |
| 83 | A kept block does not keep a much larger buffer | store: `BlocksTakeNoMoreMemoryThanTheirSize` |
| 84 | Claims that come together share a flush and a second copy, and wait only briefly for it | api: `PublicationsThatComeMeanwhileShareAGroupAndItsFate`, `AStuckGroupHoldsUpTheNextOnlyBriefly` |
| 85 | An index of another version is rebuilt with the same answers, and two protocols refuse each other by name | Probe, from 9f18561 to today's code |
| 86 | A peer that stalls a pull, or supplies nothing, only delays repair | simulation: `APullFromAFrozenPeerIsLeftForAnother`, `APullThatBringsNothingIsLeftForAnother` |
| 87 | Imports are not refused for overload | Probe: 51 of 51 taken while 1,493 batches got 429 |
| 88 | At full `connected`, an answer reflects every acknowledgement from before `synced_at`, which is at most 5 s old | Faults, expiry, lab, `AHealGivesNoOldCountAtFullCoverage`, `WhatIsKeptFromBeforeTheHorizonIsCovered`. **Broken** for old retractions on 148c991 |
| 89 | Every reply has the two headers, and no `reason` has the word `ready` | Faults, `EveryReplySaysWhatItCovers`; api: `ANodeThatCatchesUpSaysWhyWithoutTheWordReady` |
| 90 | An empty or old disk makes no majority, and nobody ready | `lostdisk_test.go` |
| 91 | No read is refused on the rest while a tenth is killed or frozen | `Availability`, lab |
| 92 | One of two nodes goes on when cut off, and no other lone node does | `OneOfTwoNodesGoesOnWhenCutOff`, `ASmallSideOfASplitRefusesReads` |
| 93 | After `drain`, a wipe or retirement loses nothing | `drain_test.go`, `ExpiryThroughDrains`, `ARetiredNodeHandsOverWhatThePolicyKeeps`. **Broken** with a policy on 3976ed8 and 4720785 |
| 94 | The one-copy gauge is never 0 while a claim has one disk | `ARetiredNodeHandsOverEverything`, `ASecondCopyIsVoidOnceItsDiskIsWiped` |
| 95 | A pending claim with two copies survives the loss of one disk | Faults, `APendingClaimHasASecondCopy` |
| 96 | One agent's streams, reads and 429s are not another's | `fairness_test.go` |
| 97 | A finding's count is its origins with a standing claim: retractions, voids, runs and own conclusions | Faults, expiry, lab; store: `WhatCounts` |
| 98 | `retracted`, `standing`, `nodes`, `first_at` and `last_at` are exact | Faults, expiry, lab |
| 99 | Only one's own statement can be retracted, and a retraction cannot be cited | Faults; api: `OnlyOnesOwnStatementCanBeRetractedAndARetractionCannotBeCited` |
| 100 | A default time follows the origin's own retraction | api: `ADefaultTimeFollowsTheOriginsOwnClaims` |
| 101 | A dry run lists what would fall, and changes nothing | store: `ADryRunListsWhatTheRecordThenLowers`; api: `PreviewsChangeNothing` |
| 102 | Ids alone are no evidence, and a token in a text is refused | api: `EvidenceThatIsOnlyIDsIsNoObservation`, `ATokenInAnyTextIsRefusedAndNotRepeated` |
| 103 | Subjects that look alike are spelt alike, and an old spelling can be joined | `TextIsNormalised`; claim: `SubjectsThatLookAlikeAreSpeltAlike`, `AFindingCanBeJoinedInItsOldSpelling` |
| 104 | One bug has one subject, one report counts once, and secrets are masked | `ImportCommand`; sarif: `OneBugHasOneSubject`, `DifferentBugsHaveDifferentSubjects`, `Runs`, `SecretsAreMasked` |
| 105 | Expiry takes only what the policy lets go: no ancestor, retraction or pinned finding | Expiry, lab; marking: `WhatIsKeptGivesTheSameCountsAndNeverHigherOnes` |
| 106 | No kept count changes | Expiry, lab. **Broken** on 4720785 |
| 107 | Nothing expired goes round again, or returns as pending | Expiry, lab. **Broken** on 91b261c, eb03b81 and 148c991, and for a few claims until 02e9083. With cuts, what one node spares comes back to the others until the next cut. **Broken** on d5bfaaa: in two long runs of ten, expired claims were pending again. Mended in 13c7215 and b01bf3b: [expired-claims-that-came-back.md](../design/expired-claims-that-came-back.md) |
| 108 | A collection is safe against kills and power cuts | `ExpiryThroughPowerCuts`, `ExpiryThroughAllFaults`; store: `APowerCutInACollectionLosesNoSurvivor` |
| 109 | No one clock moves a horizon past `--at-least` | `ExpiryWithSkewedClocks` |
| 110 | What is gone gives 410; cursors and `diff` cross a horizon | Expiry; api: `WhatIsBeforeTheHorizonIsGone`, `PageCursorsCrossAHorizon`; nodediff: `IDsThatOneNodeHasLetExpireAreNoDifference`. **Broken** for `/compare` on 4720785 |
| 111 | A policy rescues a full disk, and a released store can be collected | `APolicyRescuesALabWhoseDisksAreAllFull`, `APolicyReachesANodeWhoseDiskFilledWhileItWasIdle`; node: `AReleasedStoreIsCollected` |
| 112 | Withheld text shows through no interface | api: `NoRouteShowsWithheldText`; cmd: `MCPShowsNoWithheldText`; web: `WithheldTextIsInNoView` |
| 113 | A runaway agent is slowed and named | `ARunawayAgentIsSlowedAndNamed` |
| 114 | Search finds every word, in any case, with any filters | api: `SearchAndItsFilters`; web: `SearchFindsWhatAnAnalystRemembers` |
| 115 | A pager that is killed and moved knows exactly what stands | cmd: `APagerThatIsKilledAndMovedKnowsExactlyWhatStands` |
| 116 | The API can be served over TLS, and a redirect is an error | `TheAPIOverTLS`, `ARedirectIsAnErrorThatNamesTheNewAddress` |
| 117 | Every processor gives a signature the same verdict | `EveryVerifierGivesTheSameVerdicts`, `AllFaultsTogether`; sig: `EveryFlippedBitIsRefusedOnEachPath` |
| 118 | What the release wrote opens with the same claims | node: `AReleasedNodeOpensWithTheSameClaims`, `AReleasedExportRestoresTheSameClaims`; deploy: `EarlierReleases`; [probe](#two-upgrades-9766121) |
| 119 | No position or reference wraps | store: `PositionsAndReferencesPassTheirOldLimits` |
| 120 | A late copy of a run does not count while its finding is kept | `ALateCopyOfAnOldRunDoesNotCount`. **Broken** on 267364f |
| 121 | A stream that has missed expired claims gets 410 | Expiry; api: `AWatchThatACollectionOvertakesIsToldSo`. **Broken** until 2cfaef2 |
| 122 | `--keep-count 0` pins nothing, and changes no kept count | `ExpiryWithNothingPinned` |
| 123 | Withheld bytes go once their claim has expired and its file is rewritten | `WithheldBytesLeaveTheDiskWhenTheyExpire` |
| 124 | A conclusion stands only on fresh roots in each finding that it rests on, in any order of arrival | Faults, expiry, lab; store: `WhichConclusionsCount`, `CrowdedConclusionsEqualAPlainWalkAfterEachClaim` |
| 125 | One with over 256 runs does not stand; a new key is the same origin | store: `WhichConclusionsCount`. The fault tests' traffic has neither |
| 126 | A void withdraws retractions too | Faults, expiry |
| 127 | `about` is signed and shown, and is no parent | Faults, expiry, lab; api: `AboutIsSignedAndShownAndIsNoParent` |
| 128 | `stands`, `why` and `withdrawn_by` are right | Faults, expiry, lab; api: `AReplySaysWhetherAClaimStandsAndWhyNot`; store: `ACopyThatIsRetractedWhileItIsReadDoesNotStand`. **Broken** for such a copy until 5a65f2e |
| 129 | Crash logs of four languages give one finding for each bug, and none is skipped in silence | sanitizer: `TwoBuildsOfEachLanguage`, `Neighbours`; cmd: `ImportGoesOnPastABadFileAndNamesEachClaim` |
| 130 | A node whose clock is wrong dates claims by the lab's time | `AClockThatIsAYearAheadDatesNoClaim`, `SkewedClocks` |
| 131 | A slew causes no refusal, and hides no delay | `Availability`, `ASlewHidesNoDelay`, `SkewedClocks` |
| 132 | Each of the five warnings is given | `warnings_test.go` |
| 133 | All connected nodes have one horizon, a refilled one too | Expiry, lab, `ARefilledNodeHasTheHorizonFromItsFirstAnswer` |
| 134 | Under a policy, counts are equal at full `connected` | Expiry, lab, `ASecondWitnessGivesOneCountWhoeverHasDroppedTheFirst` |
| 135 | The horizon keeps moving | `ExpiryThroughPowerCuts`, `ExpiryThroughAllFaults`. **Broken** until f4a8c87, and once in ten long runs on 3b9063f, and in four of ten on 5a65f2e, whose markings were paced without end (8957526 bounds that) |
| 136 | `retain` keeps its flags, waits a grace, asks before a large drop, and can be undone | `expiry_policy_test.go`, `WitnessesOnTwoSidesOfASplitMeetWithinTheGrace` |
| 137 | `drain` keeps a pending claim for good | `DrainHandsOverAnOldPendingClaim`, `ExpiryThroughDrains` |
| 138 | An export is whole or fails, and a watch tells of what expires | `expiry_readers_test.go`, `ExpiryWithNothingPinned` |
| 139 | A slow node's answers stay right | `SlowMachines`, `AllFaultsTogether`, lab |
| 140 | A slow machine slows only itself | `BenchmarkSlowMachine`, lab; simulation: `ASlowNodeSlowsOnlyItself`, `ASlowNodeOfALargeLabSlowsOnlyItself` |
| 141 | Any node names the sick, and `retire --unreachable` lists the silent | `AnyNodeNamesTheSick`, `RetiringTheUnreachable`. **Broken** for a slow link on 100 nodes until a56bce4. After it, one run of three named a healthy node |
| 142 | A lab rolls to the next release and back, until it is finalized | `upgrade_test.go`. The lab only restarted |
| 143 | `resolve`, `open_count` and `open=true` are exact, through splits and expiry | Faults, expiry, lab; store: `WhatAResolveLeavesOpen` |
| 144 | A node that rebuilds its index holds publishes as pending | `ExpiryThroughAllFaults`; node: `ANodeTakesPublishesWhileItRebuilds` |
| 145 | No answer covers a copied node while its other process may run, and a node that has moved is covered | `ACopyIsNotCoveredUntilItsOriginalIsRuledOut`, `ANodeThatHasMovedIsCovered` |
| 146 | A flag that `retain` is not given keeps the latest policy's value, even through a node that missed it | cmd: `Scripts`; identity: `APolicyKeepsTheValuesOfOneThatItsSignerMissed` |
| 147 | A caller that waits for each answer is only slowed, unless others overload the lab, and a stall in a split refuses nothing | simulation: `ACallerThatWaitsForEachAnswerIsOnlySlowed`, `OldWatermarksOnlySlowACallerThatWaits`, `ANodeThatStallsInASplitRefusesNothing` |
| 148 | The parents of a pending claim stay on all nodes, and a mere second copy keeps none | simulation: `TheParentOfAClaimThatStaysPendingGoesNowhere`; store: `ACopyThatGoesWithTheHorizonKeepsNoParent` |
| 149 | The status has `lab_time`, and ages such as `--since 1h` go by it: in commands, voids, MCP and the page | `AgesGoByTheLabsTime`; web: `AnAgeGoesByTheLabsTime`. **Broken** until c646062 |
| 150 | A retired node's status says so, and `enrol node --replace` takes it back with its data and new tokens | cmd: `Scripts`; probe on 632f2e5 |
| 151 | The recipe for reading an archive leaves the live lab alone | cmd: `ReadingAnArchiveLeavesTheLiveLabAlone`. **Broken** until b0c629f |
| 152 | `retain` does not take a node of 0.2.0 for one with no policy | cmd: `RetainDoesNotTakeAnOlderNodesSilenceForNoPolicy`. **Broken** until 6c06157 |
| 153 | A release's announcement holds up no link, and every other record is saved before the next frame is read | mesh: `ClaimsDoNotWaitForAReleaseToBeSaved`; identity: `ManyReleasesMakeOneChange`, `OnlyASoundReleaseIsSetAside` |
| 154 | Neither a stalled disk nor a drop makes a node avoid an honest peer | Expiry; simulation: `APullThatADiskHoldsUpIsNotBlamedOnThePeer`; store: `AClaimThatExpiresWhileItIsSuppliedIsNotPassedOver`. **Broken** until 511b6cd and 593a913 |
| 155 | A compressed log is read, verified and repaired as a plain one is | `ACompressedLogIsReadVerifiedAndRepaired` |
| 156 | A renewed certificate is taken without a restart | `ACertificateIsWarnedOfAndRenewedInPlace` |
| 157 | A clock that is fast for seconds expires nothing young, and a slow one loses no witness | `expiry_clocks_test.go` |

## Limits that can give a wrong answer or lose a claim

Each documented limit was judged as a possible fault.

| Limit | Judgement |
| --- | --- |
| A 202 `local` goes with its disk, and a 201 with both of its disks | The reply says so, and `drain` and the gauge close the gap. Not a fault. |
| The only founder returns cut off on an old image; a new node that has reached nobody takes a publish | Cannot be told from a healthy lab. No check is possible. |
| Hearsay republished as an observation counts | Cannot be seen in the graph. `run` and the guards narrow it. |
| `stale=true` and `--assume-ready` give old counts | Asked for by name. |
| A finding that has expired whole starts again from 0 | What the policy asks for. |
| A copy of a `run` counts if its original has gone | It was a count that is too high, and is fixed: [late-copies-of-a-run.md](../design/late-copies-of-a-run.md). |
| A pending claim's second copy goes with the horizon | Loses only a claim that is older than the lab keeps, and only with its disk. What `drain` hands over stays. |
| An expired claim can come back for a moment, and so can the parents of a pending claim whose node is away, or past 1,024 of them | A feed repeats them. No count is wrong for the claims held. |
| A long enough split outlasts the 60 s | Costs time. Meanwhile answers say what they cover. |
| An old disk that is put back can bring back an expired witness, so a count rises with nothing published | The count is true of the claims held. The checker allows it since 8c31eb2, and docs/expiry.md says so. |
| Three kinds of copied process go unnoticed until they reach the lab (docs/reference/api.md) | **A fault that remains**: an answer at full `connected` can lack what they acknowledged. |
| A lab that is founded with the live lab's key and loaded from its export dials the live nodes, replaces those of its names, and gives them its policy | **A fault that remains**: only the manual guards against it. |
| `upgrade finalize` goes by the releases that the asked node has heard of, so it can miss a node that has only just gone back | Read in the code, and not seen. That node then stops and says why. It costs time. |
| Withheld bytes outlast their claim until a twentieth of the log has been dropped | No interface shows them, but a quiet lab can keep them on its disks for long. |

## Two upgrades (9766121)

Each release made a lab of four nodes on one machine, filled it with `load`, and revoked an agent. 6bb436f also had retractions, runs, a withheld claim and a policy that had
dropped 8,723 claims. One node was killed and the rest stopped, the last after it had taken a one-copy claim and a pending one. Then came the changelog's steps, without SSH and systemd.
Every claim and finding was listed before, and on each node after.

| From | Claims | Lost, or with a field changed | Findings | Counts that changed |
| --- | --- | --- | --- | --- |
| 6bb436f | 39,771 | 0 | 15,798 | 15 fell |
| 9f18561 | 49,453 | 0 | 21,105 | 107 rose |

Every finding that changed has a derivation, as the changelog's breaks lead one to expect, and on the node that was recounted all counts equal a plain walk by today's rules. The one-copy claim spread, the pending one stayed, and
the horizon, the policy, the revocation and the withholding held. `upgrade finalize` opened `resolve`, every store passed `verify`, and each old program refused the store by its version. No void was tried.

Topic: Reviews and whole-lab checks
