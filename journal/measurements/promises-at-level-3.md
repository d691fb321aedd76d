# The promises at feature level 3, and what checks each

A model that wrote none of the product drew this list from the project's goals, the README and `docs/` at 515cb18d. It compared the manual with a numbered
list that was made at 0.2.0 (6bb436f), and keeps every number of that list. N is new. [What the manual has weakened or lost](#what-the-manual-has-weakened-or-lost) comes last.

- **Bold** is a verdict of `test/outsider/judge.py`, which [holds recorded labs against the manual](an-outsiders-record.md).
- *Faults* is `test/faults_test.go`, and *Expiry* is `test/retain_test.go`. Both use `test/checker`.
- A name is a Go test, without its `Test`. A path is a package's or a file's tests. These were matched by name, and neither read nor run for this list.
- † marks a promise that has changed, and ‡ one of which the manual no longer states a part.

## The goals

| | Promise | Checked by |
| --- | --- | --- |
| B1 | A stored claim outlives any crash of its node. | **stored**, Faults |
| B2, B16 | A claim is hashed in one canonical form, names its parents by hash, and always matches its hash. Independence goes by roots. | **hash**, **claim count**, `TheWrittenFormatGivesTheSameBlocks` |
| B3 | Every ancestor is held and verified first. | **ancestors**, `BlocksOfAnEnrolledSigner` |
| B4, B12 | A relay may drop text or confidence, but cannot change who said it, when, or from what. | **inherited**, `RelaysInherit` |
| B5 | A claim's count is at most the distinct origins of its roots. | **claim count** |
| B6 | A claim with missing parents is never given other ones. | **pending**, **inherited** |
| B7 | Within 60 quiet seconds of a heal, connected nodes have the same claims and counts. | **agreement**, `Heal`. The README lists starved labs that miss it. |
| B8, B11 | Echoes along 500 paths or down a deep chain count 1, and a real second witness counts. | **count**, `FiveHundredEchoesCountOne`, `DeepChain` |
| B9 | 800,000 orphans wait in bounded memory, and none is dropped in silence. | `ManyOrphans`, `Heal` with `-long` |
| B10 | Gossip does not fill the links, and repair costs what differs. | `ACrowdedHealBringsItsBacklogOnce`, `internal/reconcile`, `internal/mesh/simulation` |
| B13 to B15 | 4,000 agents on 800 machines publish 80,000 claims a minute and keep 200 million, with no server. 1,000 small nodes can run for a test. | Measurements alone: see [performance](../../docs/internals/performance.md). |
| B17 | The system is written in Go. | The build. Its vector arithmetic is Go's assembly, written by a Go program. |

## Storing

| | Promise | Checked by |
| --- | --- | --- |
| S1, S2 | A 201 and its ancestors are flushed on two hosts, and outlive power cuts and one lost disk. | **stored**, `PowerCuts`, `StoredMeansASecondDisk` |
| S3 | With no peer in 2 s the answer is `local`, which outlives power cuts and spreads. | **local** |
| S4 | A pending claim outlives power cuts and, with two copies, one lost disk. | **pending**, `APendingClaimHasASecondCopy` |
| S5 to S7 | `copies` counts flushed disks. A request with the same time has the same id, and a retry can turn `local` into `stored`. | **retry**, `IDs`, `StoredMeansAnotherHostAskedAfresh` |
| S8 | Faults cost time and never a right answer, whatever the clocks say. | Every verdict, `SkewedClocks` |
| S9 to S11 | Another program can work out a block, its id and its finding from the manual. A body keeps every byte. | **hash**, `TheWrittenFormatGivesTheSameBlocks` |
| S12 ‡, S13 ‡ | Nodes of one host are not each other's copy. A publisher asks a second peer if the first is late. | `TwoSpellingsOfAHostAreOneHost`, `AFrozenPeerDelaysNoOther` |
| S14 | The gauge of claims with one copy is never 0 while there is one. | `ASecondCopyIsVoidOnceItsDiskIsWiped` |
| S15 | Nothing is acknowledged after a failed flush, and the node recovers by itself. | `AFailedFlushIsNeverFollowedByAnAcknowledgement` |
| S16 ‡, S17, S18 | Damage is found and made good from peers. A lost index is rebuilt. A sector that nobody can replace keeps the node out of service. | **hash**, **count**, `FlippedBitsUnderLoad`, `internal/blocklog` |
| S19 | A full disk gives 507, loses nothing, and recovers with no restart. | `FullDiskUnderLoad` |
| S20, S21 | A store that was just copied, and a record that shows, outlive a power cut. | `AFolderThatWasJustCopiedSurvivesAPowerCut`, `internal/identity` |
| S22 ‡ | No position wraps at 32 bits. | `PositionsAndReferencesPassTheirOldLimits` |
| S23 †, S24 | Memory follows neither the store nor a slow reader: 1 GiB for 200 million claims, or 3 GiB under a policy. | `NoCallTakesANodePastItsMemory`, `bench/store` |

## Ancestors and pending claims

| | Promise | Checked by |
| --- | --- | --- |
| A1 | No read or feed shows a child before its parent. | **ancestors** |
| A2, A3 ‡, A4 | A forged, altered, foreign or misshapen block is refused, by its content alone. Ids sort parents first. | `BlocksOfAnEnrolledSigner`, `IDs`, `claim/` |
| A5 to A7 | A relay shows its source, less what any relay dropped, with the nearest confidence. | **inherited**, `RelaysInherit` |
| A8, A9, A13 | An orphan gets 202 and no count, waits through crashes, and is accepted with its last ancestor, even one that is sent again. | **pending**, `AClaimThatCitesALostOneWaitsUntilThatIsSentAgain` |
| A10, A14, A15 | `missing=refuse` and a question about a pending claim's roots get 409. The pool can be listed. | `APendingClaim` |
| A11, A12, A16 | The pool takes 2,000,000 claims, or 800,000 of one agent, and releases them all. Past that it gives 507. Only an operator purges it. | `test/orphans_test.go` |
| A17 | The descendants of a damaged claim wait for it, or the node warns that they did not fit. | `test/expiry_stranded_test.go` |
| A18 | Live claims do not queue behind a heal's backlog. | `internal/mesh/simulation` |

## Counts

| | Promise | Checked by |
| --- | --- | --- |
| C1, C2, C7 | Each number is what a plain walk gives, in any order of arrival. A slow one is a 503. | **count**, Faults, `DeepChain` |
| C3 to C6 | A finding counts the origins with a standing claim, and no echo adds one. | **count**, `DemoCommand` |
| C8 | A claim's count heeds revocations alone. `standing` heeds withdrawals too. | **claim count**, Faults |
| C9, C10, C19 | `cited`, `nodes`, `claims`, `relays`, the first and last times and `own_evidence` are exact. | **count** for the first four, Faults, `internal/store` |
| C11 | A name is one origin across keys and machines. | `AMovedAgentIsOneOrigin` |
| C12 †, C13, C14 † | A conclusion stands on its own origin's live roots. A run counts once. | **count**, Faults |
| C15 †, C16, C17 | A retraction withdraws its origin's earlier claims in the finding, and nobody else's. A default time follows it. | **count**, Faults, `ADefaultTimeFollowsTheOriginsOwnClaims` |
| C18 | What a revoked key signed stays, and counts for nothing. | **count**, `test/revocation_test.go` |
| C20, C21 | Subjects and verdicts are normalised, and a finding can be joined by its id. | `TextIsNormalised`, `MCPJoinsAnyFindingByID` |
| C22, C23 | Roots and comparisons are exact. | `RootsAndCompare`, Faults |
| C24, C25, C26 ‡ | An explanation or a lineage says when it was cut, and its counts stay exact. | `internal/api`, `internal/lineage` |
| C27 to C29 | Findings and evidence are filtered and ordered as written. | `Findings`, `internal/api` |

## Coverage and agreement

| | Promise | Checked by |
| --- | --- | --- |
| G1, G2 ‡, G17, G18 | Any split heals with no restart, over one link if need be. Equal digests mean equal claims and records. | **agreement**, `OneLinkJoinsTwoSides`, `StatusAndDigest` |
| G3, G12, G14 † | Every side takes publishes. Reads go on in an even split, with a tenth down, and while many nodes join. | `Availability` |
| G4 ‡, G5 to G7 | Each reply says which nodes it covers as of at most 5 s ago, and has all that they and its own node had acknowledged. | **coverage**, `EveryReplySaysWhatItCovers` |
| G8 to G11, G13 ‡ | A node under 45%, or back from a start, a pause or a lost disk, refuses reads with a reason until it has caught up. | **coverage**, `test/oldview_test.go`, `test/lostdisk_test.go` |
| G15 †, G16 | A first start needs every founder, and a later one a majority. A new node counts once it has caught up. | `AFirstStartNeedsEveryFounder`, `AColdStartNeedsAMajority`, `TheRosterChanges` |
| G19 ‡, G20 ‡, G21 ‡ | A node leaves a silent or withholding uplink. A pull finds all that the peer held, and brings a backlog once. | `internal/mesh/simulation`, `internal/reconcile` |
| G22, G23, G24 †, G25 † | A node's cost follows the lab's rate and not its size. Each tree crosses to a site once. | Measurements, `bench/peers`, `bench/heal` |

## Expiry

| | Promise | Checked by |
| --- | --- | --- |
| E1, E2, E7 | Nothing expires without a policy. The newest claims, the young ones and the confirmed findings stay, whatever one clock says. | **horizon**, **drop**, `test/expiry_clocks_test.go` |
| E3 † | A looser policy undoes a mistake within the grace. | `test/expiry_policy_test.go` |
| E4, E5, E8 | Retractions, ancestors and all that decides a kept count stay, so no kept count changes. | **drop**, **ancestors**, Expiry |
| E6 †, E13 | An acknowledged claim stays until the policy lets it go, and a pending one however old it is. | **stored**, **local**, **pending** |
| E9, E10 †, E11, E12 † | What has expired gets 410. No stream, list or export skips a kept claim in silence. | **horizon**, **feed**, `test/expiry_readers_test.go` |
| E14, E15 ‡, E19 | Nodes drop together and agree within 60 s. Expired claims do not go round again. | **agreement**, `test/expiry_returns_test.go` |
| E16 †, E17 †, E18 | The horizon keeps moving, and calls, kills and power cuts are safe meanwhile. | **drop**, `ExpiryThroughPowerCuts`, `RestoredClaimsExpireAgain` |
| E20, E25 | A dry run says what would go. The status has the horizon. | `internal/retention`, `test/manual_test.go` |
| E21 †, E22 † | The stated size of disk is enough, and a policy frees a full one. | `test/expiry_full_test.go`, `bench/store` |
| E23, E24 | Backups more often than `--at-least` lose nothing, and an archive can be read in a lab of its own. | **backup**, `ReadingAnArchiveLeavesTheLiveLabAlone` |

## Streams

| | Promise | Checked by |
| --- | --- | --- |
| F1 †, F7, F8 | A feed has each claim once, and resumes with no gap or gets 410. | **feed**, `Feed` |
| F2 to F5 | A watch tells each rise and fall in turn, and ends with what stands. | **watch** for the end, Faults, `Watch` |
| F6 ‡, F9, F10 | A stream has heartbeats, drops a stalled reader, and waits while its node catches up. | `internal/api` |
| F11, F12 †, F13 ‡, F14, F15 | The pager misses nothing through kills and moves, keeps order, and repeats at most one report, under the same key. | `APagerThatIsKilledAndMovedKnowsExactlyWhatStands`, `internal/tools/notify` |

## The API

| | Promise | Checked by |
| --- | --- | --- |
| H1, H2 | A token decides who signs, on its own node alone. Others get 401 or 403. | `EveryCallNeedsAToken`, `internal/api` |
| H3 ‡, H4 to H10 | Times, sizes and fields are limited as written. A bad request names its field and changes nothing. | `LimitsAreInclusive`, `BadRequestsNameTheFieldAndChangeNothing`, `OddRequestsGetTheListedCodes` |
| H11 | 429, 503 and 507 say when to retry, and a retry is safe. | **sound**, **retry** |
| H12, H13 ‡, H14 | A batch answers in order, item by item. Publishes share a flush. A claim has the listed fields. | **hash**, **inherited**, `Batch` |
| H15, H16 | Pages lead to the end, in the stated order. | **count**, **coverage**, `ClaimLists` |
| H17 to H19 | An export is whole, with parents first. Blocks and records can be imported in any order, and again. | **ancestors**, `ExportAndImport` |
| H20, H21, H27 | The status, roster, health and metrics have what is listed. With a certificate there is only HTTPS. | `TheNodeGivesEveryListedFieldAndMetric`, `TheAPIOverTLS` |
| H22 to H25 | Each agent has its share of connections, memory, cores and bytes, and cannot take another's. | `test/fairness_test.go`, `internal/httpserver` |
| H26 †, H28 † | Only an overload refuses publishes: not a split, a frozen peer or a heal. | `Availability`, `bench/capacity`, `bench/features` |

## Clients, MCP, imports and the page

| | Promise | Checked by |
| --- | --- | --- |
| K1 to K10 | Both clients pin a time, retry for 15 s, follow no redirect, resume streams and walk every page. Their examples run. | `client/`, `python/tests` |
| K11 to K13, K14 †, K15 | MCP leads with the count, marks agents' text, cuts no count, and warns of a partial view. | `MCPStory`, `MCPMarksOtherAgentsText`, `MCPAnswersAreShortAndLeadToTheRest` |
| K16, K17 ‡, K18 to K20 | It refuses recalled evidence, unknown parents and bad lines. A retry adds nothing. | `MCPGuards`, `MCPKnowsWhenARepeatedCallIsNew`, `MCPOutlivesMalformedLines` |
| K21 to K24, K25 † | An import names what is bad and publishes the rest. One report counts once. | `ImportCommand`, `internal/tools/importer` |
| K26, K27, K28 ‡, K29 ‡, K30, K31 ‡, K32 †, K33, K34 | One SARIF result has one subject, and its secrets are masked. | `internal/tools/importer/sarif` |
| K35 †, K36, K37 | One crash has one name, and the program's own output is not published. | `internal/tools/importer/crashlog` |
| K38 to K41 | The page lists, searches and draws, and says what its node cannot see. | `internal/web` |

## Operating

| | Promise | Checked by |
| --- | --- | --- |
| O1, O2, O9, O41 | The commands of the README and the guides work as written. | `DemoCommand`, `ClusterUp`, `TheOperationsGuide`, `TheTutorial` |
| O3 to O8, O34 | Commands exit, print, warn and read ids as listed. `diff` names what differs. | `CommandsEscapeTextAndExitAsListed`, `Scripts`, `internal/tools/diff` |
| O10 to O16 | A bundle is all that a node needs. Nodes and agents can be added, moved and rekeyed while the lab runs. | `ClusterInit`, `test/membership_test.go`, `test/replace_test.go`, `test/moves_test.go` |
| O17 to O19 | After a drain, a wipe loses nothing. A retired node hands over what it alone holds. | `test/drain_test.go`, `ProceduresUnderLoad` |
| O20 to O25 | Voids and revocations lower counts everywhere, can be previewed, and report no false success. | **count**, `RevocationDuringASplit`, `ARedirectedChangeFailsAndNamesTheNewAddress` |
| O26 †, O27 to O29 | A restore brings back ids, counts and records, can be repeated, and says if its source is cut short. | **backup**, `test/export_loss_test.go`, `TheOperationsGuide` |
| O30 to O33 | `verify` passes a sound store. A node can be wiped, moved or told to assume that it is ready. | **sound**, `FlippedBits`, `AssumeReady`, `ANodeThatHasMovedIsCovered` |
| O35, O36, O37 † | A lab upgrades a node at a time, and every earlier release's data opens whole. | `ALabOfTheLastReleaseRollsToThisOne`, `EarlierReleases` |
| O38 to O40 | A wrong setting is an error. The alerts, `load` and `labcheck` notice what they say. | `internal/node`, `deploy/monitoring_test.go`, `LoadCatchesALyingNode`, `PlantedBugs` |

## Threats

| | Promise | Checked by |
| --- | --- | --- |
| T1, T7 | A stranger or a revoked node gets nothing from a peer. | `StrangersGetNothing`, `internal/cluster` |
| T2, T3, T9, T12 | Without a token there are no claims. An agent acts only as itself, and cannot publish a token. Files are private. | `EveryCallNeedsAToken`, `ClusterInit`, `internal/api` |
| T4, T5 ‡, T6 ‡, T8 | Neither a peer nor the authority can alter a claim. A lying peer cannot supply a count or stop agreement. | `internal/mesh`, `internal/reconcile` |
| T10, T11 | Withheld text shows nowhere without the operator's token. | `NoRouteShowsWithheldText`, `MCPShowsNoWithheldText` |
| T13, T14 | Text cannot act on a terminal or in the page. | `internal/terminal`, `internal/web` |
| T15 | Every processor accepts the same signatures. | `EveryVerifierGivesTheSameVerdicts` |

## New since 0.2.0

| | Promise | Checked by |
| --- | --- | --- |
| N1 | In a lab that requires zones, a 201 outlives a zone. | **stored**, `test/zones_test.go` |
| N2 | `fresh=true` has all that 45% of the lab held, whatever the clocks say. `/readyz` is 200 only while reads are answered. | `AFreshReadIsRefusedWhereAPlainOneIsOld`, `internal/api` |
| N3 | An ephemeral node may vanish: its 201 is on two permanent disks, and its `local` on one. | **stored**, **local**, `test/fleet_test.go` |
| N4 | Empty disks begin no lab until it is founded or restored. | **backup**, `test/found_test.go` |
| N5 | A packed log gives back each claim. A bad page of it or of the index is mended while the node serves. | **hash**, **count**, `test/packed_test.go`, `test/mend_test.go` |
| N6 | `--total` keeps about that many claims, and the latest witnesses of what is still reported. No drop raises a count or restores a withdrawn claim. | **total**, **far horizon**, `ATotalThroughFaults` |
| N7 | With `--reach` as well, the store levels off. | `internal/retention` |
| N8 | A link holds on two nodes' word, or a curator's. | **joined**, **curator** |
| N9 | Joined numbers count a group as one finding, and a joined list or watch has it once. | **joined**, **watch**, `test/joined_test.go` |
| N10 | Expiry judges a group as one, and keeps a link that holds while either subject stays. | **joined drop** |
| N11 | `open_count` heeds resolves, runs and `built_at`. `methods` is exact. A `key` or a `report` keeps an import from counting again. | **count** for all but `report`, Faults |
| N12 | A backup can be killed, or run twice at once, through any node. Only forgetting deletes. | **backup**, `cmd/echomem/backup_test.go` |
| N13 | A restore gives all that the backup holds and the policy keeps, even after a backup of the emptied lab. | **backup**, **far horizon** |
| N14 | `next` shares out work, and no idle agent stalls it. | `test/next_test.go`, `internal/query/next` |
| N15 | Attachments come back under safe names. A proof can be checked with no node, and any altered byte fails it. | `TheTutorial`, `internal/proof` |
| N16 | A node with a wrong clock dates claims by the lab's. Any node names the sick ones, and none covers a copied one. | `test/warnings_test.go`, `test/health_test.go` |
| N17 | A node can run from a read-only bundle, and behind a proxy. | `test/containers_test.go`, `test/proxy_test.go` |
| N18 | `about` rests on nothing. `claims --on`, `--about` and `--follow` list what they say. | Faults, `FollowPrintsEveryClaimAndResumes` |
| N19 | Until `upgrade finalize`, a node can go back to 0.3.0. | `ALabOfTheLastReleaseRollsToThisOne` |

## What the manual has weakened or lost

None of the goals' five promises has been dropped.

**Planned breaks of this release.** A drop is final, and only `--now` skips the grace (E3, E22). Empty disks need `found` (G15). An export keeps the file that it does not cover (O26).
URLs are masked, and some crashes have new names (K32, K35).

**Other changes, each in the changelog** or in [the full list for 0.3.0](../design/every-change-up-to-0.3.0.md).

| | Was | Is |
| --- | --- | --- |
| G14 | No read is refused while a heal makes progress. | A node under 45% refuses in a heal too. This gives up availability for a true header. |
| E10 | A publish that a peer's horizon has passed gets `local`. | It gets 410 from when the lab begins to mark. |
| C15 | A retraction goes by id. | It goes by its own time. |
| K14 | MCP cuts each list at a fixed length. | It gives pages of under 10,000 tokens. |
| E16 | A busy lab drops when a tenth is due. | Since 0.3.0 it waits for a quarter. |
| C12, E21, H26 | A conclusion outlives its roots. A disk needs 1.4 times what is kept. A lag of 500 ms brings 429. | Since 0.3.0 it falls with them, a disk needs 1.6 times, and a publish first waits up to 6 s. |

**Weaker, and since added to the changelog's breaks.** The product keeps none of these in its old wording.

| | Was | Is |
| --- | --- | --- |
| C14 | A backdated copy of a run never adds to a count. | Since 0.3.0 it does if the first agent also reported another run. |
| F1 | A feed has no repeat. | Under a policy it may repeat a claim that expired and came back. The tests of 0.2.0 already excused that. |
| E12 | Paging through a drop gives each kept item once. | The list or export may fail, and must be begun again. |
| K25 | Forty agents that import one report count 1. | Agents that race through several files can each count, and so can an excerpt past a log's first 256 reports. |
| F12 | A pager that moves reports only what changed meanwhile. | Across a split it may report that side's state. |

**Lost, and since put back.** These five bear on losing data. A second model checked each in the code.

- S15: a failed flush is followed by no acknowledgement until the store is reopened.
- S20, S21: a store that was just copied, and a record that shows, are flushed.
- E6: a node drops none of its agents' claims before a peer has been offered them. That holds [only for a node that leads the drop](../design/expiry-by-cuts.md), and for claims since its start. The rest is now listed as a break.
- E17: no node drops claims during a restore. That is no longer true: the restoring node spares only what the restore brought in the last grace or two, and peers drop that and fetch it back. The manual now says so, and the changelog has it as a break.

**No longer stated.** These are figures and details: the spellings of a host (S12) or a time (H3), timers and sizes of the mesh and the sweep (S13, S16, G2, G19 to G21, T5, T6, F6, F13, H13),
old limits that are gone (S22), that validity needs no clock (A3), the headers of a closed store and the wording of a reason (G4, G13), a lineage's limits (C26), and the finer rules of MCP's guard and of SARIF (K17, K28, K29, K31).
Newer measurements replace S23, G24, G25, H28 and O37.

**The old list's 56 limits** are no promises. L5 to L7, L10 and L38 have gone, since nodes now drop together, leave the pool alone and refuse under 45%.
Those that can change an answer today are in the README and [the guarantees](../../docs/guarantees.md).

Topic: Reviews and whole-lab checks
