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
an earlier claim has spent goes by agent, not by enrolment, and has no test of its own. Under a total nothing counts as pinned, and a second policy turns the audit off. None of that is mended yet.

Topic: The store
