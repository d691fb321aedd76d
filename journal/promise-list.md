# Every promise, and what held it

The list behind [final-check.md](final-check.md), drawn from the README, `docs/` and the interface that outside programs are
written against. Speeds are left to docs/performance.md. Test names leave out `Test`.

- A bare name is in `test/`, which shares no code with the product.
- A name with a package is the product's own test. It was matched by its name and run, not read.
- *Probe* is a throwaway script that tried the statement on the built program. *Faults* is the fault tests of docs/promises.md.
- Probes of rows up to 77 were made on 7ddb540. Those of rows 19, 30, 41 and 67 were repeated in part on 9ba244b, as the index had changed.

| | Promise | Held by |
| --- | --- | --- |
| 1 | A 201 survives any crashes, and the loss of one disk | Faults, `StoredMeansASecondDisk` |
| 2 | A 201 survives a power cut | store: `NoAcknowledgedClaimIsLostToPowerCuts`; [real machines](real-machines.md) |
| 3 | The second copy is on another host, and a retry asks afresh | `StoredMeansAnotherHostAskedAfresh`, `AHundredNodes` |
| 4 | The `host` setting says what another host is | Probe |
| 5 | `local` comes after 2 s, survives a crash and spreads | Faults, `AColdStartNeedsAMajority` |
| 6 | `pending` survives a crash, has no count and is in no finding | Faults, `APendingClaim` |
| 7 | A failed fsync is never acknowledged | store: `AFailedFlushIsNeverFollowedByAnAcknowledgement` |
| 8 | A hash matches its content; a flipped bit is never served, and is repaired | Faults, `FlippedBits`. Broken for a log segment's header until 3f057d0 |
| 9 | A full disk gives 507, serves reads and recovers | `FullDisk`, `FullDiskUnderLoad` |
| 10 | No claim is accepted before its ancestors | Faults |
| 11 | Inherited fields never change, and drops last | Faults, `RelaysInherit` |
| 12 | Forged, altered, non-canonical and foreign blocks are refused | `BlocksOfAnEnrolledSigner`, `ExportAndImport` |
| 13 | A peer's bad block changes nothing; a stranger gets nothing | mesh: `BadBlocksEndTheLinkAndChangeNothing`, `StrangersGetNothing` |
| 14 | A claim's count equals the origins beneath it | Faults, `FiveHundredEchoesCountOne`, `DeepChain` |
| 15 | No relay, summary or rebuttal raises a finding's count; `cited` and `claims` are exact | Faults, `Findings` |
| 16 | `/roots` and `/compare` are exact, and the relation is the first that fits | Faults, `RootsAndCompare` |
| 17 | Past their deadline they give 503, never a part | api: `PastTheDeadlineThereIsNoNumber` |
| 18 | A revoked agent leaves every count, stays a root, and gets 403 | `RevocationLowersCountsOnEveryNode`, `RevocationDuringASplit` |
| 19 | A revoked node's agents leave the counts, and no peer talks to it | Probe |
| 20 | A moved or rekeyed agent is one origin, and its old token ends | `AMovedAgentIsOneOrigin`, probe |
| 21 | The roster follows enrolment and retirement; a retired node's observations count | `TheRosterChanges` |
| 22 | A claim with missing parents waits, or gets 409 | Faults, `APendingClaim`, `ACrashDuringReleaseLosesNoOrphan`; store: `AClaimIsNeverReadAsWaitingForNothing` |
| 23 | The pool holds 2,000,000 claims, and 800,000 from one agent | `ManyOrphans`, `OrphansOfInventedParents` |
| 24 | A full pool refuses openly; only an operator can purge it | `AFullPoolRefusesOpenly`, probe |
| 25 | Connected nodes agree within 60 s of a heal | Faults, `Heal`. On 800 nodes it was **broken** on 7ddb540, and kept in 47 s on a4fda62 |
| 26 | One working link joins two sides | `OneLinkJoinsTwoSides`; simulation: `OneLinkIsLeftAsASplitBegins` |
| 27 | Both sides of a split keep working, and say how much they see | Faults, `AColdStartNeedsAMajority` |
| 28 | A peer that lies or withholds cannot stop agreement | mesh: `FalseFingerprintsAndWithholding` |
| 29 | A wiped or restored node refills before it answers | Faults, `InterruptedRefill`, `AnOldDiskDoesNotFork` |
| 30 | A pause of over 10 s ends readiness, also for a read sent during it | `APausedNodeCatchesUpFirst`, probe |
| 31 | A cold start needs a majority, and both of two | `AColdStartNeedsAMajority`, `AWipedNodeWaitsForItsPeer` |
| 32 | While catching up, publishes have no count, and reads need `stale=true` | `AColdStartNeedsAMajority`, probe |
| 33 | An open stream holds its events back meanwhile | api: `AStreamHoldsBackWhileCatchingUp`, probe |
| 34 | `--assume-ready`, or retiring the dead, ends the wait | `AssumeReady`, probe |
| 35 | The promises hold with any clocks | `SkewedClocks` |
| 36 | Ids follow from the payload, sort parents first, and repeat with the same `at` | `IDs` |
| 37 | The written format gives the same blocks and finding ids | `TheWrittenFormatGivesTheSameBlocks`, probe |
| 38 | The log and the record files are laid out as written | Probe |
| 39 | Records and frames are laid out as written | identity: `ARecordIsLaidOutAsDocumented`; wire: `TheLayoutIsAsDocumented` |
| 40 | An unknown version is refused by name | Probe (log, export); claim, index, wire: their own |
| 41 | A lost index is rebuilt | Probe |
| 42 | Subjects and verdicts are normalised, and bodies kept byte for byte | `TextIsNormalised` |
| 43 | Each limit is inclusive, and the largest legal claim fits | `LimitsAreInclusive`, probe |
| 44 | A bad request is a problem document that names the field, and changes nothing | `BadRequestsNameTheFieldAndChangeNothing` |
| 45 | `null` is absent; repeated names and lone surrogates are refused | Probe |
| 46 | 400, 404, 405, 409 and 413 come as listed | Probe |
| 47 | Load past each bound gets 429, and a stalled caller is dropped | api: `PublishesPastTheBudgetGet429`, `NoCallerHoldsAConnectionByStalling` |
| 48 | Every `/v1` call needs a token; the open calls show no claim | `EveryCallNeedsAToken` |
| 49 | A batch answers in order, and one bad item stops no other | `Batch`, probe |
| 50 | Findings and claims are filtered, ordered and paged as written | `Findings`, `ClaimLists`, probe. Until a4fda62 the manual misstated the order under `agent` and `finding` |
| 51 | An explanation has witnesses, shared evidence, echoes and rivals | Probe |
| 52 | A lineage is folded, and says when it is cut | api: `EachDrawnNodeReachesExactlyItsRootsUnlessCut` |
| 53 | The feed gives parents first, resumes with no gap, and gives 410 for a lost history | Faults, `Feed` |
| 54 | A watch tells each finding that stands, rises or falls | `Watch`, `WatchResumesAmongStandingFindings`, probe |
| 55 | A stream opens with an id, and has a comment every 15 s | Probe |
| 56 | Blocks are imported in any order, with an answer for each line | `ExportAndImport`, probe |
| 57 | Digests are equal exactly when claims and membership are | `StatusAndDigest`, `RevocationDuringASplit` |
| 58 | The status, roster, records and metrics have every listed field | Probe |
| 59 | The metrics port serves nothing else | Probe |
| 60 | `cluster init` deals nodes in turn, keeps to its ports, and keeps secrets private | `ClusterInit`, probe |
| 61 | `cluster up` starts a lab, and SIGTERM stops a node cleanly | `ClusterUp`, faults |
| 62 | `demo` exits with 0, also from an archive and after `go install` | `DemoCommand`; deploy: `TheDemoPassesFromAnArchive` |
| 63 | `verify` passes a sound node, and fails a damaged one | Faults, `FlippedBits` |
| 64 | Commands have their listed flags, `--json` and exit codes | Probe; cmd: `Scripts` |
| 65 | Commands escape control characters, and warn of a partial view | Probe |
| 66 | `diff` lists exactly the ids that differ | nodediff: `DifferenceIsExact`, probe |
| 67 | A restore brings back ids, counts and revocations; a cut export says so | Probe |
| 68 | An import reads files as people save them, and names a bad line | `ImportCommand`, probe |
| 69 | SARIF results are resolved and skipped as written, and count once an agent | `ImportCommand`, probe; sarif: its own |
| 70 | MCP has six tools, leads with the count, and marks text as untrusted | `MCPCommand`, probe |
| 71 | MCP refuses recalled facts and unknown parents, and a retry adds nothing | Probe; cmd: `MCPGuards` |
| 72 | The clients pin `at`, retry, and resume streams | client: `EveryAttemptSendsTheSameClaim`, `StreamResumesAfterItsLastWholeEvent`; python: `PythonPackage` |
| 73 | The page needs a token for data, keeps text as text, and says what it cannot see | web: `FilesNeedNoTokenAndDataDoes`, `AnAgentsTextStaysText`, `ThePageSaysWhatTheNodeCannotSee` |
| 74 | A new agent works without a restart; an unknown setting is an error | Probe |
| 75 | The operations guide works as written, but for SSH and systemd | deploy: `TheOperationsGuide` |
| 76 | The alerts and the dashboard use metrics that exist | deploy: `EveryMetricThatWeNameIsServed` |
| 77 | Packages import only in the stated order | root: `PackagesImportOnlyEarlierLayers` |
| 78 | A node that starts is level with a majority's tree, and joined to it, if that takes under 2 s | `TheRosterChanges`; simulation: `AMajorityIsPreferredForBecomingReady`, `ALateTopIsInTheTreeWhenItFirstAnswers`, `AMinorityWillDoForBecomingReady` |
| 79 | An overloaded lab answers publishes with 429, serves reads, and takes them again; a cut, a refill or a heal is no overload | api: `AnOverloadedNodeRefusesPublishesAndServesReads`; simulation: `OnlyALateTreeUnderHeavyTrafficIsOverload`, `ReleasingOldClaimsIsNoOverload`; probe |
| 80 | A peer that never reads costs little memory | mesh: `AFetchEndsThePeersPullOnAnotherLink`, `UnreadAnswersAreBoundedOverAllOfAPeersLinks` |
| 81 | A backlog crosses the tree without comparing, and no node serves many in a heal | simulation: `ABacklogCrossesTheTreeWithoutComparing`, `AHealSharesOutTheServing` |
| 82 | Peers use BBR where the kernel has it | mesh: `APeerSocketUsesBBRWhereThereIsAny`; probe |
| 83 | A kept block does not keep a much larger buffer | mesh: `PaddedWavesAreNotKeptForTheirClaims`, `AReleasedClaimDoesNotKeepItsNeighboursInMemory`; store: `BlocksTakeNoMoreMemoryThanTheirSize` |
| 84 | Claims that come together share a flush and a second copy, and wait only briefly for it | api: `PublicationsThatComeMeanwhileShareAGroupAndItsFate`, `AStuckGroupHoldsUpTheNextOnlyBriefly` |
| 85 | An index of another version is rebuilt with the same answers, and two protocols refuse each other by name | Probe, from 38dab9a to 9ba244b |
| 86 | A peer that stalls a pull, or offers what it never supplies, only delays repair | simulation: `StalledPullsDoNotPutOffRounds`, `OffersThatAreNeverSuppliedHoldNobodyBack` |
| 87 | Imports are not refused for overload | Probe |
