# Checking the changed tests, and two limits

A model that wrote none of these changes compared them with 24ad64e. It ran the index's, the backup's and the wire's tests below, and only read the rest.

## Weaker, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| The index's flipped bit | It read before `Check`, so nothing showed that the scrubber finds a flip by itself. It flipped one bit a sector, not about 300 a file. | `TestCheckAloneMendsAFlippedBit` has the old workload. It fails if `Check` skips a file. |
| `TestASieveAndADroppedPrefix...` | Its entries grew tenfold after it failed: 29% of the bytes were left, against a limit of 20%. | Both sizes run. The small one does not count parity. |
| `TestABackupCostsWhatIsNew...` | 36 KiB was over the old hundredth of 3.1 MB. Its other two bounds were stricter than the old in three runs. | 30 KiB. It takes 14.4. |

## No longer held

- **A small index needs at most an eighth more disk to merge.** The old workload of `TestMergesNeedLittleSpareDisk`, about 1 MB in tiny files, needs a fifth. With parity neither written nor counted it passes, so that is the cause.
  Leaving parity out of the cap on a merge alone made it worse: 48%. The eighth is tested from 5 MB.
- **All claims travel packed.** The three narrowed tests of [the wire](../design/packed-wire.md) count only what a leaf has from its parent, or what the roots get, and ask a heal for a fifth from each side.
  On seeds 1 to 4, up to 10% reached the leaves plain after the loss of a root, 3% in a heal, and 26% at one keeper of a busy lab. The first and last have no bound. Their first forms were never committed.
- **A second search reads a third as much as the first.** The filters are stored now. A first search is held to 150 reads for about 500 blocks, which is the same share.

## As strict

- The index: a merge of damage, an unreadable index (`EIO` leads to a rebuild only in a run now), the chain of conclusions, and the wrong tally. The test of early waves ignores only what merges trim.
- Ephemeral nodes: each new excuse in the checker and the simulation is for such a node or its claims. The zones' check was only moved, and an empty `peer` is still refused in a test.
- The guide's scripts: only the lines of `archive` went, with that function.

Two are stricter: the compressed log on a full disk, and the simulation's check of each watermark. The heal's deleted switched rule went with its code.

## The two limits

Neither was refuted. These attempts were reasoned, and not built.

| Bug | Attempt | What defeats it |
| --- | --- | --- |
| [824](../bugs/824-second-report-of-an-old-run-reopens.md) | Both reports state the same end. | So do those of a scanner with a fixed time. |
| 824 | The file's age by the importer's own clock, which a slow clock does not change. | A clock that steps, or a file server's. And a file that is fetched late is new. |
| [1302](../bugs/1302-killed-release-at-a-new-address.md) | No peer has a report above the folder's `settled`, and none has restarted, since each has the epoch that the folder saved. | A peer with a full disk restarts with no new epoch. And epochs rise each minute under load. |
| 1302 | The same, by uptime: the clock in a Hello counts from its process's start, even in 1a5a7f9. | Only a wall clock dates the folder's last save, and it may have stepped. |

**1302 stands narrowly.** Its entry said that an upgrade makes all peers forget the copy's report. A rolling one does not, since they pass reports on.
Where no peer has restarted, as in its own test, only the promise to hold with any clocks keeps the two histories alike.

## The checker under a total

Another model read ad1a362, which corrected a rule of the checker, and found it sound but not strict enough. The checker takes the far horizon from the lab, and does not hold it against `--total`. Its excuse for a name that
an earlier claim has spent goes by agent, not by enrolment, and has no test of its own. Under a total nothing counts as pinned, and a second policy turns the audit off.

| Gap | Now | Left |
| --- | --- | --- |
| The far horizon | It is no later than the horizon, and leaves three quarters of the total, counting the old claims that stay or may have come late. | Only the last is judged. In the fault tests so many come late that it cannot fail. |
| A spent name | The history notes each new enrolment, and only a claim of the same one excuses. | |
| Nothing pinned | The client records the furthest far horizon that any node shows. A finding after that is pinned throughout. The last one would not do, since a heal can take one side's back. | One that is reached late is pinned at no time. |
| A second policy | It excuses only what an earlier policy's total can have reached. | |

Each has a doctored history that the old rules passed. A real build whose far horizon ignores the total left 791 claims of 3,000, and was caught; the product left 3,740.

### One rule was too strict

The first run of `TestATotalThroughFaults` after that, on starved cores, broke two older rules. One was a 429 whose coverage was 5.17 s old, which 8570a5fc is meant to fix. The other was four claims that got a 201, expired, and were pending again.

A node on an old disk had started 0.1 s before they were acknowledged, and so lacked their parents. It was then paused for 11 s, and the lab dropped them and their parents as it woke. We infer that it held their second copies.
[Expiry leaves the pool alone](../design/expiry-leaves-the-pool-alone.md), and the manual says that such a copy stays. So the checker forbade what the manual allows.

| Option | Outcome |
| --- | --- |
| A Confirm says that its claim was accepted, and the holder lets that copy go with the horizon | Not built. It would end this case, but needs a new mark in the pool's file. |
| Drop the rule | No. It found [1341](../bugs/1341-damage-leaves-an-expired-claim-pending.md). |
| Excuse just that copy | Kept. A fault must begin within 5 s of the publish, a parent must have gone that some node may never have had, and the claim's own node may have it only on a new disk. The failed history now passes this rule. |

Topic: The store
