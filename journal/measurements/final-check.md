# The last check

## The problem

The protocol changed until the end, and its authors' tests share their blind spots. So a model that wrote none of the product
checked it from the documents and `test/`. Of the product's code it read only tests. This was done twice, by separate models,
because the heal, the cold start, overload and the index were rebuilt after the first time.

**Those two checks ran on one machine**, with 32 vCPUs, stores on tmpfs, and nodes as processes on loopback addresses. No power
was cut, and a kill cannot show a missing fsync. [real-machines.md](real-machines.md) has what ran on separate machines.
[promise-list.md](promise-list.md) lists each promise, and what held it.

## Before 0.3.0

A model that wrote none of the product read every change to tests from 174677f to c0c39e0, and the changes to the mesh, the records, the store and the signatures. It then ran labs of over 50 nodes, where some rules begin.

### Changed tests

No test that existed became weaker, and none had its limit, workload or seed changed.

| Change | Judgement |
| --- | --- |
| 489be78: the lane test waits until a connection counts as idle | As strict. It passed 200 times, and fails if the server closes the newest connection or the second oldest. |
| f3368b7: the rolling test reads one page of findings | As strict. It only ever used the first finding, and the audit still lists all. |
| 9ae8f41: signatures are also checked in wide batches | Stricter. |
| 9378e65: two entries in the list of rules | They follow the code that moved, and name the same tests. |
| c0c39e0: the rule that a long break's claims are not passed on names another scenario | It was changed because `TestSplitsHeal` now passes without the rule. The other scenario is unchanged, and fails without it by its own assertion. No scenario of 100 nodes is known to need the rule. |
| 65d7440: the heal benchmark asks for digests later | A heal still ends on equal digests. Times with a policy cannot be compared with earlier ones. |
| 04e4548: the new `TestALabWhoseQueuesAreInItsSocketsKeepsUp` | **It was narrowed because it failed**: it leaves out its first 7 s, in which two seeds refused reads. That is [a miss](../design/old-watermarks-in-an-overload.md#what-is-left), and no wrong answer. |

### The runs (c0c39e0)

**Every run kept every promise.** All were on one machine, up to two at a time on 16 cores, at a load of up to 165. Each is listed.
Rows two to six are throwaway tests, made of the fault tests' recorder, faults and checker. All but the first row mixed the three ways to check a signature.

| Lab | Nodes | Claims a second | Seed | Sent | 201s | Held; expired | Agreed after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `TestAHundredNodes -long` | 100 | 400 | 41104 | 82,886 | 66,922 | 74,318 | 1.1 s |
| Every fault | 72 | 350 | 41102 | 64,963 | 50,524 | 53,243 | 2.2 s |
| Every fault, under a policy | 60 | 400 | 41101 | 94,793 | 80,792 | 67,074; 16,959 | 1.1 s |
| The same | 60 | 400 | 41106 | 82,368 | 67,704 | 56,247; 14,512 | 0.5 s |
| The same | 54 | 80 | 41006 | 14,867 | 12,094 | 8,569; 3,788 | 1.3 s |
| A rolling upgrade with faults | 90 | 300 | 41103 | 43,839 | 39,744 | 40,908 | 0.9 s |
| A separate script | 64 | About 240 | 41105 | 24,006 | 20,207 | 22,518 | 0.1 s |

- **Every fault** is kills, pauses, wipes, old disks, each kind of split, drains, stepped and slewed clocks, slow disks, links and processes, and power cuts of each node's own ext4, with a revocation and voids.
  The policy kept five seconds of claims, and nodes were also ended as they dropped claims. No node shunned a peer.
- **The upgrade** moved six nodes at a time. Each step killed one as it started, and two others. In mid-roll came a kill of all, splits, pauses, a wipe, and twelve nodes that went back. `finalize` was refused, by name,
  until the last had moved, also after that one had gone forward and straight back three times.
- **The script** shares no code with the project. It published through kills, pauses, splits and the loss of a host's disks, and then took every node's export. It decoded each block, and checked its hash, clock, signature and order.
  All 22,435 acknowledged claims were on all 64 nodes, unchanged. The counts of all 300 findings on each node, and of every claim on four, equalled its own walk, with runs, conclusions and retractions.
  It failed, as it should, on a build in which a copy of a run counts. It has no policy, voids or resolves.

Six smaller rehearsals ran on 2f5e0e7 to 04e4548, and the script had one. All kept the promises. One had the shunned peer below. In another no split had cut off a single host, so the test's own
demand for a `local` answer failed; such a split was added.

**Not covered:** separate machines, more than 100 nodes, the lab's full rate, splits of over 16 s, overload, full disks and flipped bits. The older release was today's code at a lower level, and the upgrade had no policy.
The changes to the commands, the clients and the page were read in part, and their tests were not run here.

### What was found

**An honest peer was shunned** on 54 nodes under a policy (632f2e5, seed 41006). Every promise was kept. A wiped node was refilling while its peer dropped claims.
The store passed over a claim that expired after it was listed, and noticed only if the frame had not filled first. A unit test reproduces that, and the times in the logs fit it. Fixed in 593a913.
The seed has passed since, which shows little: a seed does not repeat the timing.

A release's announcement that goes back a level can wait for the next batch, up to 5 s, if it comes while the one before is being saved. `upgrade finalize` could pass meanwhile, and that node would then stop.
That was read in the code, and not seen in a lab. Wide signature tables that were dropped in mid-batch gave no wrong verdict in 123,862 signatures, half of them bad, under the race detector.

## A second reading of the checker's rules for expiry

Another model that wrote no product code read the rules against the promises. The three narrowings of 56a2f25 were right, but more was excused than any promise allows.

| It excused | Now |
| --- | --- |
| Any repeat on a feed of a claim that was ever cited, or shared its finding | Something that can need the claim must have reached that node since, or a peer must have been able to lack what releases it. |
| A 410 in mid-run for a pinned claim, or for an ancestor of one or of a retraction | A breach |
| A pending retraction, or a pending claim of a pinned finding, that vanished | A breach |
| Any count on a repeated event; a changed count where a `run` was involved | Judged as all others are |
| A stream that is resumed with 200 for ever, and gives nothing | A breach |

It also asked for three things that nothing promises, and no longer does. A second reader read the first two.

| It wanted | Now |
| --- | --- |
| Equal digests of old ids under load and a policy, before a second wipe. That was what failed seeds 7102 and 7106. | Every node must cover the whole lab as of the loss. If that word is untrue, the next wipe loses a 201. |
| A retired node's pending claims from before the horizon to stay somewhere | They go as other copies do. Later ones must stay. |
| A fall on a watch for a finding that expires whole, which only `--keep-count` 0 or over 2 allows | No fall is wanted then. |

The rule about repeats was wrong twice: it forgot that a peer may lack a retraction, and then that it may lack a revocation of the claim's own signer.
The checker still cannot see a lost decider of a finding that went on after some node had dropped it.

| Found on | By | Fault | Outcome |
| --- | --- | --- | --- |
| 267364f, 4a8ab48 | The rule about repeats | A retracted observation was offered as a witness, and an offer was judged against an old floor | aed4ea8 |
| 534c99c | Long seed 7302 | Expired 201s were pending for ever after damage to the log | 2cfaef2 |
| 534c99c, 2cfaef2 | `TestExpiryWithSkewedClocks`, 8831 and 8874 | After a restart, one slow clock (a peer's, then the node's own) undid the floor | 3f7e472, 02e9083 |
| c71bf2b | A run with `--keep-count 0` that took a minute too long | An overtaken watch was never told, and heard nothing more | 2cfaef2 |
| 93d8228 | Long seed 9021 | A node did not flush a store that had been copied into place. A power cut 32 s later took half its log, with the ancestors of later 201s; peers refilled it. | 58e2dec |
| 93d8228 | [800 nodes](real-machines.md#after-the-doors-for-old-claims-were-rebuilt-93d8228) | Laggards were starved by others' searches; a heal took 150 s | e6d4de8 for the first; the second is **open** |
| 9b13445 | A heal of 160 nodes with a policy | A node panicked when its search was declined in mid-fetch | a9f6f2e |

Every run of `TestExpiryThroughAllFaults -long`, at a load of 10 to 180 on 32 cores. None gave a wrong count or lost a claim for good, and none stalled.

| Product | Passed | Failed |
| --- | --- | --- |
| 4a8ab48 | | 7102, 7106, 7501 and 7104, with 15, 7, 11 and 23 repeats under the first form of the new rule |
| 534c99c | 7104, 7102 | 7302: pending for ever |
| c71bf2b | 7106 | 7501: three repeats, which were the rule's mistake |
| 3f7e472 | 9011 | 7302: as before, and 16 repeats that we did not trace |
| 2cfaef2 | 7302, 7501 | |
| 93d8228 | 7102, 7104, 7106, 9022 | 9021: the store that was not flushed |
| 9b13445, with that fix | 9021 | |
| a9f6f2e (run by the code's author) | 7106, 7501 | 7102: a node would not start. The new flush at opening met an index file that was deleted meanwhile, and now passes over such a file. |

Of 267 short runs of expiry on fresh seeds, six failed: one for the retracted witness, two each for the floor and the watch, and one in which the test could not unmount a disk.
The last 40, on 02e9083, passed.

## After the mesh and the store were rebuilt, with expiry

A model that wrote no product code ran the fault tests on fresh seeds as the code moved, mostly on virtual machines of 8 cores, and
[the whole lab](real-machines.md#the-rebuilt-mesh-with-expiry-3976ed8-e2d565a-89595a9) three times. It read the product only to explain a failure.
Without a policy of retention, no history broke a promise. **Every wrong answer and loss was in expiry.**

| Found on | By | Fault | Outcome |
| --- | --- | --- | --- |
| 91b261c | 24 nodes on four machines | Second copies of expired claims stayed in pools, and were accepted again | Fixed, 78eda29 |
| 3976ed8 | A reviewer, and then the new `TestExpiryThroughDrains` | `drain` succeeded, and 13 retractions older than the others' horizon were lost | Fixed, e1ad492 |
| eb03b81, 9dc8417 | `TestExpiryThroughAllFaults`, seed 6301 | An expired 201 came back as its own node's pending claim | Fixed, 43346fc |
| 148c991 | `TestExpiryThroughDrains`, 64601 and 64611 | A count too high at full `connected`, for 0.9 s: an old retraction had not come | Fixed, f97f64b and 26b73a5 |
| 148c991 | `TestExpiryThroughDrains`, 64612 | A claim that left the pool late went round again | Fixed, f97f64b |
| 4720785 | `TestExpiryThroughDrains`, 65611 | A kept finding ended at 0 for 1: its ancestors came back, and not its witness | Fixed, 656b253 |
| 4720785 | `TestExpiryThroughSplits`, 65601 | 404 for 410, in a read that raced a collection | Fixed, 656b253 |
| 001d0b0 | `TestExpiryThroughAllFaults`, 6301 | No node collected for a minute: dear pulls counted as a heal, and a heal put off collecting | Fixed, 7924c9d |
| 89595a9, fb118f2 | The same, 7104 and 7106 | Nodes stayed `catching_up` for over a minute under load, behind the others' horizon | Not seen in five runs of 5bd3804 |
| 89595a9, fb118f2 | The same, 7102 and 7104 | A few expired claims were announced again: 6, 14 and 24 events. The three claims that were traced were lone observations, and came just as a node restarted | **Open**: 3 events on 5bd3804 |
| 5bd3804 | The same, 7102 and 7106 | All 16 nodes were ready and covered each other, but under load their digests of old ids never matched within 60 s. The test waits for that before it wipes a disk | **Open**. Nodes collect at different times, so the wait may ask too much; we did not show that. |

### Where the checker was wrong

Each was changed as narrowly as we could.

| It took for a breach | Which is right because |
| --- | --- |
| A parent after its child in a feed | The parent had first come before the feed opened, had expired, and was fetched again. |
| A lost second copy of a pending claim | The copy goes with the horizon. |
| An expired claim that came again | Its agent had sent it again, or a later policy keeps it. |
| Lists that disagree in the audit | A collection came between them. The audit now starts again. |
| Findings left out of a page | The node was frozen in mid-read, and the page said that more followed. Pages are now followed. |

A second reader found three of those changes too broad, and they were narrowed (56a2f25). The runs of the whole lab came before that.

It also became stricter. A drained node's 202s are never excused, a pending claim must be in its own node's pool, and every acknowledged claim
of a pinned finding must be reflected and kept. Two planted bugs each went unseen once, because their few seconds of traffic had no fall or no pending claim.
They now get ten and seven times the claims.

### The last runs

Each is listed, in the order of the code. All but the hundred-node tests of availability ran on a virtual machine of 8 cores.

| Test | Commit | Seed | Result |
| --- | --- | --- | --- |
| `TestAllFaultsTogether -long` | defb7e0, 89595a9 | 6902, 7103 | Passed: 212,516 and 221,662 claims |
| `test/` without `-long` | 89595a9 | 7105 | Passed |
| `TestHeal/tree -long` | 89595a9 | 7101 | **Failed** its 20 s: 46 s, with half a core for each node and the load going on. It kept the promises. |
| `TestExpiryThroughAllFaults -long` | 89595a9 | 7102, 7104 | Both **failed**, as above |
| The same | fb118f2 | 7102, 7104, 7106 | All **failed**, as above. The last shared its machine. |
| `TestAHundredNodes -long` | fb118f2 | 7201 | Passed: 73,469 claims |
| `test/` without `-long`; `TestPlantedBugs` | fb118f2 | 7203; 7202 | Passed; all 15 caught |
| `TestExpiryThroughAllFaults -long` | A first try at the stall | 7104 twice, 7301, 7102, 7302, 7106 | Two passed. Three **failed** with 2, 143 and 96 repeats. In the last a node took 59 s to be ready. |
| The same | 5bd3804 | 7104, 7302 | Passed: 318,501 and 323,630 claims |
| The same | 5bd3804 | 7501; 7102, 7106 | **Failed** with 3 repeats; **failed** in the wait, and so were never audited |
| `TestAllFaultsTogether -long`; `test/` without it | 5bd3804 | 7504; 7502 | Passed |
| `TestPlantedBugs` | 5bd3804 | 7503 | **Failed**: the pool's bug met no pending claim |
| `TestPlantedBugs`; the short tests of expiry | b0d4c8d | 7603, 7605; 7601 | All 15 caught, twice; passed |

The tests of availability on 100 nodes ask for 32 cores, and broke no promise in any run.

| Test, with `-long` | On 8 cores (2e0babf) | On 32 cores at a load of 80 to 110 (43346fc) | At a load of 18 to 41 (2352f41, seed 7401) |
| --- | --- | --- | --- |
| `TestTheRestAnswerWhileATenthIsDown` | 819 calls refused or timed out | Passed | Passed |
| `TestBothSidesAnswerThroughAnEvenSplit` | 546 | One publish timed out | Passed |
| `TestEverySideTakesPublishes` | Passed | | Passed |
| `TestTheFoundersAnswerWhileOthersJoin` | 3,153; a founder moved under a starved newcomer, and refused reads for 20 s | 254 refused, the first five and the last being publishes with 429; passed when the load fell to 11 | Passed |

## The first release (a4fda62)

No test failed, and the five promises held in every history. Most runs were on 9ba244b. After it came three fixes that each copy a
block out of a large buffer, so the two widest tests were repeated. Each seed was new, and every run is listed. Two ran at once,
beside other work, at a load of 6 to 30. The long `TestHeal` was not part of this check; [healing.md](../design/healing.md) has it.

| Test, with `-long` | Commit | Seed | Claims sent / held | Notes |
| --- | --- | --- | --- | --- |
| `TestAHundredNodes` | 9ba244b | 9111 | 71,314 / 62,946 | Agreed 0.9 s after the load |
| `TestAHundredNodes` | a4fda62 | 9311 | 70,561 / 63,202 | 3.1 s |
| `TestAllFaultsTogether` | 9ba244b | 9131 | 213,954 / 174,962 | |
| `TestAllFaultsTogether` | a4fda62 | 9331 | 212,745 / 185,044 | |
| `TestCrashes`, `TestSplits`, `TestSkewedClocks` | 9ba244b | 9141-9143 | 118,839 / 106,542 | |
| `TestOneLinkJoinsTwoSides`, `TestRevocationDuringASplit`, `TestFullDiskUnderLoad`, `TestFlippedBitsUnderLoad` | 9ba244b | 9144-9147 | 126,935 / 121,805 | |
| `TestFlippedBits` | 9ba244b | 9151 | | |
| The four tests of a large pool | 9ba244b | 9161 | | 203 MiB and 14 s at worst |
| `TestInterruptedRefill`, `TestAPausedNodeCatchesUpFirst`, `TestNodesStartedAtOnceFormOneLab` | 9ba244b | 9161 | | |

Claims that are not held were refused, sent to dead nodes, cite parents that never came, or were 202s whose disk was wiped.
All eight planted bugs were caught (9ba244b, seed 9171). `go test ./...` passed on a4fda62.

Since 6a1ceda, where the review of changed tests had stopped, four tests were added and none was altered. Each of the four fails
without its fix.

Throwaway scripts tried what the rebuilt parts promise and `test/` does not hold:

- A store of 63,000 claims written by 38dab9a gave the same claims and findings after the upgrade. So did a node that lost its
  index, one killed four times as it rebuilt it, a wiped one, and a lab restored from an export.
- Three nodes on two cores, offered 60,000 claims a second, refused most with 429. They served every read and import meanwhile,
  gave no wrong count, and took publishes again afterwards.
- **The manual was wrong about one order.** The first run of the upgrade script failed six of its comparisons. Claims listed by
  `agent` or `finding` come as that node accepted them, and not oldest first. The old code did the same, so the manual was
  changed. With the agent's list sorted, all six passed.

Three repeated pieces of the mesh were merged afterwards (7aa4d1c). A third model found the same traces before and after, in 20 seeds of the
simulation. On 4a93d08 it ran `TestAHundredNodes` (seed 9511; 68,814 claims sent and 61,545 held), `TestAllFaultsTogether` (9531; 210,377
and 191,611) and the planted bugs (9571), and all passed. It also found that merging two test helpers had stopped one test from calling a
snapshot's own methods, which is mended, and that no test guards the gathering of claims into one frame behind a Confirm.

## The first time (7ddb540)

The program was built from f8e19fd, which differs only in documents. No claim was lost, and no count, field or order was wrong.
The five promises held in every history. **The same code on 800 nodes broke the fifth**, which nothing here showed. Two tests failed.

- **The long heal missed both its aims with the tree on:** 33.2 s against 20, and 1.55 times the missing bytes against 1.5. The run
  before, on the same protocol, gave 1.36. Repair alone took 17.7 s, so the tree slowed a long heal. It was [rebuilt](../design/healing.md).
- **A flipped bit in a log segment's header was not found.** `verify` called the store sound, and the node did not mend it. Counts stayed
  right for each of six bytes tried. Only `-long` flips a file's first byte; with those two flips taken out, the rest passed. Since 3f057d0
  the damage is reported and mended, by `verify` too, so a second `verify` passes. The unchanged test passes with the same seed.

Of the 77 promises then listed, only the flipped bit's was broken. Statements that `test/` does not hold were tried by 172 checks in
throwaway scripts. One differed from the manual, harmlessly: an empty store's event id is good on any node. Reading found three more
faults in the manual: an agent's right to purge, the tree's fan-out, and no word of a majority that has lost its disks.

Up to six tests ran at once, at a load of 13 to 48; the heals came when it was under 20.

| Test, with `-long` | Seed | Claims sent / held | Result |
| --- | --- | --- | --- |
| `TestAHundredNodes` | 8111 | 70,946 / 63,012 | Passed; agreed 0.8 s after the load |
| `TestAHundredNodes` | 8121 | 68,883 / 60,594 | Passed; 1.7 s |
| `TestAllFaultsTogether` | 8131 | 217,445 / 202,454 | Passed |
| `TestCrashes`, `TestSplits`, `TestSkewedClocks` | 8141 | 109,869 / 97,008 | Passed |
| `TestOneLinkJoinsTwoSides`, `TestRevocationDuringASplit`, `TestFullDiskUnderLoad`, `TestFlippedBitsUnderLoad` | 8161 | 128,034 / 123,097 | Passed |
| `TestFlippedBits` | 8161 | | **Failed** |
| `TestHeal/tree` | 8101 | 843,926 / 841,897 | **Failed** its aims; kept the promises |
| `TestHeal/no-tree` | 8102 | 822,695 / 820,728 | Passed |
| The four tests of a large pool, and `TestInterruptedRefill` | none used | | Passed |
| `TestAPausedNodeCatchesUpFirst` | none used | | Spoilt once, then passed |

The spoilt run's shell ended while a node was frozen, and that node got SIGHUP; a frozen `sleep` fared the same. Without `-long`,
`test/` passed with seed 8151 and two rounds, and so did every other package. All eight planted bugs were caught (seed 8171).

On 3f057d0 these passed: `TestAHundredNodes` (seed 8211; 69,001 claims sent and 61,056 held), both tests of flipped bits with `-long` (8161),
`test/` without it (8221), and the tests of the log, the store and the node.

On 38dab9a these passed: `TestAHundredNodes` (8311; 70,039 sent and 62,343 held), `TestSplits` with `-long` (8331),
`test/` without it (8321), and the mesh's tests. The other long runs were not repeated, the heal among them, though this fix changes repair.

## A hundred nodes

`TestAHundredNodes` deals 100 nodes to 20 hosts, and inflicts 30 faults and a revocation in three minutes, at 400 claims a second. That takes
4.5 cores on average, and 4 GB. The lab's 1,333 would need over three times both, and a starved heal says nothing of the protocol.

A host for each node needed no new code, but then one lost disk never holds both copies of a claim. So splits and lost disks hit whole
hosts: each run wipes or restores 30 nodes, five at a time. It had passed twice on earlier code, with seeds 7001 and 7011.

## Wrong guesses

- That a hundred nodes would be where something broke. Both failures came from old tests at full size, which the default run leaves out.
  The hundred's splits last seconds, so it could not show what a 10-minute split does to a large lab.
- That nodes with equal digests give every list in the same order. They give the same items.

Topic: Reviews and whole-lab checks
