# A review of the tests that changed after cd7f4c3e

A model that wrote none of them read each change to an existing test or case, and to the manual, up to 845968c6.
It asked whether the old test was wrong, whether the new one is as strict, and whether a promise was weakened. Its runs were at 19b4f087, on busy cores.
It did not review new tests, and undid no fix to see a test fail.

## Objections

| Change | Objection |
| --- | --- |
| `TestASecondCopyIsVoidOnceItsDiskIsWiped` runs `found --again` if the holder was not ready | **A new excuse.** It must still hold every claim, which is all that `drain` promises. But the old test also showed that the lab comes back unaided, and [that can truly fail](../bugs/6141-two-tests-took-a-refill-for-recorded.md). The system was not fixed. It is now a known issue, with no case. Four runs passed without that branch. |
| K34's case has a limit of 5 s for 0.6 s, a longer absence, and probes that try again | **A looser limit**, and another workload. The old case never showed its bug, and the control misses 0.6 s on shared cores. The new one can show the bug, but to pass it would not show that the target is met. |
| 5532's case is deleted, and `restore` refuses an old node | **A narrower promise**: a lost lab could be restored through any node. The case now stops at that refusal. What is left is [6024](../bugs/6024-exports-fail-if-the-upgraded-node-was-down-for-the-restore.md). |
| The manual says that a store can stay over `--total` by one step's claims | It is true of the code. But the promise was "about that many", and one step can fill a disk, as in [4186](../bugs/4186-a-restart-between-a-totals-rounds-leaves-a-disk-full.md). That is documented, and not fixed. |

The changelog gave 422 for 5500's refusal, which is 409, and the README lacked several open bugs. Both were mended.

## 3724 without its set-up check

The script that first showed 3724 checks that the fixed bug has expired before the third node returns. Our copy drops that check.
The check is out of date, since the lab now keeps the last resolve while a node is away, as the manual says. But without it the node returns to a resolve that is still held, which is an easier case.

| Script | Before the return | Result |
| --- | --- | --- |
| The original | The check fails | No verdict, in one run |
| Without the check | The resolve and one witness are held | Holds in 3 of 3. Where we looked, all three claims had gone after the return. |
| The original, with eight more resolves to crowd that one out | The check passes | Holds in 3 of 3. None of about 3,200 answers had the finding. |

So 3724 holds, and the last row is what shows it. None was run against the prototype that had the bug.

## As strict as before

| Change | Why |
| --- | --- |
| `TestTheAPIOverTLS` and `TestNowFreesAFullDiskForGood` wait for a status | Nothing promises an open store within a command's 3 s. The second still drains a node that may be catching up. |
| `TestDamagedDisksExportOnlyOnceTheyHaveWhatTheyLost` waits for `ready` after the restore | A longer wait, where no time is promised. The export must still succeed at its first try. |
| `TestAHolderThatComesBackLastKeepsAPendingClaimsCopy` may enrol more nodes | The old one could kill a majority. It kills and asserts the same. |
| `syncWith` calls `Settle` | It stands in for the disk's record. A new simulation covers the real path. |
| `TestTheNodeGivesEveryListedFieldAndMetric` passes over `refilling_since` | That field is new, and absent on a sound node. |
| The cases of 5191, 5500, 5530, 5531 and 5560 gave way to Go tests | Each deleted case held in one run. Those of 5530 and 5531 accept a better message, as they always did. The import of 5560 still has gaps, which are a known issue. |
| The text of `key` says "retracted or voided" for "withdrawn" | It says less, but the counting rules always said that. |
| New arguments of `RetireAfterDrop` and `recall`, one fewer of `ask`, a mock node's name, `withDatingNodeIn`, and one more check of a damaged key's remedy | They follow the code, and drop no assertion. |

## Two later changes: 6142 and 6202

A model that wrote neither reviewed them at 651dd3bd, and broke the code to see each test fail. Both are as strict as before.

**[6142](../bugs/6142-a-rules-scenario-passed-without-it.md).** The old scenario was the wrong one: on seed 1 it passes without the rule, at 90% of its limit, against 78% with it.
The new one passes on 20 seeds of 20, and without the rule fails on all 20, by its own assertion. It shows that the search starts, and not that a heal is faster for it.

**[6202](../bugs/6202-a-test-of-memory-counted-a-dictionary.md).** The old test did count the stores' packing. Sampled for a few more seconds, the heap's growth peaked at 26 to 49 MiB, and with plain logs at 0 to 2, in four runs each.
Its failure did not repeat in 27 runs. It is no rule's scenario, and it no longer covers a fetch from packed files.

| Bounds removed | The old test fails | The new test fails |
| --- | --- | --- |
| A Supply's wait for the window and for the last write | 0 of 3 | 0 of 3 |
| That, and one pull for each peer | 18 of 20 | 18 of 20 |
| That wait, and `maxQueued` | 1 of 10 | 1 of 10 |

**Both versions measure too early.** The first row's passes are fair, since `maxQueued` still bounds the link. The last row's are not: a second later the heap has grown by about 1,800 MiB, in three runs of three.
A pause alone would not mend it, since by then the second row's growth has gone, in five runs of five. The test should take the peak over that second. It now does, and with the last row's bounds removed it fails in 10 runs of 10. Nobody has reviewed that change.

Topic: Reviews and whole-lab checks
