# A review of the tests that changed after 48e8207f

Fixes replaced tests that asserted old rules. A model that wrote none of them read each change, up to 57feb803.
It asked whether the new test is as strict, and whether a limit, timing, workload, seed or excuse was loosened beyond what the manual requires.
It ran none of them, and passed over files that only gained lines. It found no fault test whose limit, timing, workload or seed had changed.

## Objections

| Change | Objection |
| --- | --- |
| 0c68c145: both checkers allow a 410 for a `default_at` from before a refill | The manual has this 410, so the checkers needed a rule, but theirs is too wide. It excuses the retry of a request that has had a 201, which is owed the same id. The later claim need only have been sent, even if it was refused. `test/outsider` looks in the whole family, and has no test of its rule. The release de97a1f promised the same id however late a retry came, so the refusal remains a known issue ([K47b](../bugs/K47b-a-refilled-node-refuses-an-overtaken-retry.md)). |
| 273f2982: dictionaries retire after any drop | `TestWithheldTextLeavesTheDictionariesOnceItHasExpired` asserts the same, but now passes by that rule too. So it no longer shows that withheld text goes with no wait. |
| 697336bd: `test/counts` allows a joined list's cursor a 422 once a group has parted | The manual does not name that cause. Any parted group will do, even one that the query cannot select. |

## What came of them

- Neither checker now excuses a retry whose attempt the node holds, and both keep to the finding. `test/outsider` still takes a later claim that was only sent, and has no test of its rule. The long runs were not repeated.
- K47b is in the README, and has a case.
- The manual names a parted bug as a cause of 422, and `test/counts` asks that the query can select it.
- The author of the test of withheld text reports that it now asserts which rule retired the dictionaries.

Two fixes were undone. The test of a voided flood went with one, and half of `TestOnlyClaimsFromBeforeASplitPassForRestoredOnceItHeals` now asserts the other's absence. Both tests were newer than 48e8207f.

## As strict as before

| Change | Why |
| --- | --- |
| `test/counts`: `next` bounds only the joined count by `want` | It is the manual's rule. |
| `test/counts` against the script that it came from | Their syntax trees were compared. No check was dropped, and the model only learns version 7. The order of a list by agent is now checked, and a restart excuses only cursors from before it. CI runs six histories on one seed. The scripts for drops, refills, the pager and large findings were not taken. |
| `test/outsider` learns `after_resolve` | It needs wrong clocks, no `at`, and the fraction of a second of a resolve that was sent. It could also ask for a `run` or `built_at`, as the manual does. |
| `claim`: the unknown version is 8, and the vectors gain version 7 | Every refusal stays, and four are added. |
| `withDatingNode` tells the store of level 4 | It now counts by the rules that it was meant to test. |
| `TestAReplayedEventHasTheVersionThatItsFindingHadThen` | It is still exact. The manual does not say how many steps a fallen conclusion adds. |
| 4730's case dates another agent's sighting before the file | It asserts the same counts, and a resolve that was dated at the second import would still fail it. A sighting after the first import rightly stays open. |
| `losePlace` refills the node | The assertions are the same, and a rebuild has tests of its own. |
| `TestNoOtherRecordMakesUpForALostOne` | Its lists are in order of arrival. The verdicts stay, and two rows are added. |
| `TestARestoreOfAFolderEndsTheHoldsFromBeforeAnyNumberOfRuns` | It also asks that a folder which lacks a snapshot ends nothing. |
| `TestARestoreOfTheLatestSnapshotEndsNoHoldOfTheWholeFolder` | The old assertion is made of a copy that has really forgotten. The folder itself must then finish the restore. |
| `POST /v1/backup/runs` is open to readers | So are a backup's other routes. |
| A starved backlog's line in `rules.jsonl`, the simulation's shared link, the wire's examples, the largest note, an earlier release's watch position and `outdateIndex` | They follow the code, and assert the same. |

## From 7c23a653 to 0b6ff603

Another model that wrote none of them read these later changes, and ran none. No test that CI heeds was loosened.
[Its own changes to `test/outsider`](tracing-the-outsiders-alarms.md) are not reviewed here.

| Change | Verdict |
| --- | --- |
| 5152's case has 15 rounds for 12, a pause, and five last claims | **Objection.** The assertion is the same, and the pause has a stated cause. But more of the store now expires, and no run at the old size with the pause is recorded. [Its entry](../bugs/5152-a-full-node-stays-full-if-its-commit-does-not-fit.md) also has a run in which the node stayed short of room, and nothing mends that. |
| 4190's case judges every answer during the return | Stricter, with an **objection**: it passes if no read gets 200, where it used to need one. |
| 5172's case no longer starts the node to read its error | It asserts the same of what is still open. The part that was fixed has a Go test, which checks that the records are kept, but not the count afterwards. |
| 5001's case gave way to `TestNewContentUnderASpentKeyIsStoredAndWithdrawn` | As strict about the loss. It does not go on to void the retraction, as the case did. |
| `test/outsider` takes no claim that was always refused as the cause of a 410 | Stricter. |
| K34's case begins ten probes a second | The limits are the same, and a stall now counts in full. |
| `foundAgain` calls `FoundAgain`, the wire's example has a new field, `openAndReclaim` is in two, and the cases of 005 and 2060 share a helper | They assert the same. |

Topic: Reviews and whole-lab checks
