# CI's failures on the way to level 5

Eight streams of work were merged within ninety minutes, and the gate was rebuilt at the same time. These are the runs of the whole gate on the merged work that failed.
The host withheld 13% of the cores on average, and 40 to 57% for half an hour.

| Commit | Failure | Cause | Change |
| --- | --- | --- | --- |
| 48ae0039 | `go vet` for another system | A new test lacked its build tag. | Added. |
| b8a840ba | Two switched rules, and six scenarios | They expired claims with one node of few away, which no longer happens. | Ten nodes, or `--now`. |
| | Two tests of `./test` | One lacked `--one-site`. A status left out `stranded` when it was 0. | Fixed. |
| | `TestAFetchEndsThePeersPullOnAnotherLink` | It never answered the offer of a dictionary, which a slow run brings. | Fixed in the test. |
| | A drain, an orphan's 201, two watches, `TestClaimsReachEveryNode` | Starvation, at a load of 250 to 390. That is inferred, from thousands of timed-out calls. They passed later. | Less runs beside the labs. |
| c5c7fe55 | mypy | Two modules had one name. | Renamed. |
| 98aabb0 | `TestAvailability` | [The checker contradicted itself.](../bugs/8650-resolves-across-an-upgrade-and-equal-dates.md) | Fixed, and the same history then passed. |
| | `TestTheWrittenFormatGivesTheSameBlocks` | It expected a coarse date to be listed for any origin. | It expects the origin's tag. |
| | `TestExpiryThroughAllFaults`, as in every run that shared the machine, and on 4fc47e43 | A cut of 300,000 claims on 16 starved nodes took over the test's minute. | It runs last, almost alone. |
| df86986 | `TestAWipedNodeIsReadyOnlyOnceItHoldsEverything`, with the race detector | A starved refill took 21 s, and fetched 1.6 times its bytes. That it asked several peers is inferred. So a slow node still does more work. | It runs when the machine is quiet. The product is unchanged. |
| | A planted bug went unseen | The random load had no retraction in a joined finding. | A scripted case. |
| 487c755 | `TestANodeThatMissedTheFinalizeStartsBesideTheLastRelease` | It finalized 0.1 s after the start, before a node's new record had come. | It waits for the roster. |
| 7bbf6ad | Seven planted cases | Sixteen labs ran beside the simulations, with over 200 busy threads and half of the cores' time withheld. A cut of 9,000 claims took 9 s, and watches were still sending when their drain ended. | The labs run after the rest, eight at once. The checker takes under half of the CPU that it did (114 s to 50 on one history). |
| 42ac052 | `TestWatchesThatAreFarBehindShareRecentWorkAndForgetTheRest` | It wanted two watches to take equal steps, but a step also ends after 2 s. At idle priority one did. With steps of 1 ms it fails every time. | It compares all their events, and passes with steps of 1 ms. Storage's tests no longer have idle priority. |
| 1d3d22f | `TestAFetchEndsThePeersPullOnAnotherLink`, with the race detector | It ran beside the long test's start, with 40% of the cores' time withheld, and its link was closed about 20 s into a transfer of 26 MB. By reading, the node pulls on that link too, the test never answers, and such a pull is ended after 20 s. So the dictionary may not have been the cause of its earlier failure. | That stage runs alone. The test is unchanged. |
| | `TestClaimsReachEveryNode` and `TestAWipedNodeIsReadyOnlyOnceItHoldsEverything`, in the same stage | No second copy within 30 s. Starvation is inferred. | The same. |
| | One of ten parts of storage's race tests had not ended after 37 minutes | Dealing by name had put the longest tests together. | Seventeen parts. |
| ec4cf1e | `TestClaimsReachEveryNode`, with the race detector, on a machine that was 70% idle | So starvation was a wrong guess. Alone it took 27 s, with 244 s of CPU in the kernel, and 25 s on 4fc47e43. The detector maps fresh shadow pages for each allocation over 64 KiB. Each is read and then written, and that second fault interrupts every other core, which is slow on a virtual machine. | `GORACE=clear_shadow_mmap_threshold` makes it clear them in place. The test then took 3.3 s, with 3 s in the kernel. |
| c19e5e6 | `TestExpiryThroughCrashes` | [Two attempts of a resolve made two claims.](../bugs/9500-two-attempts-of-a-resolve-made-two-claims.md) The same commit had passed once. | Fixed. |
| | `TestAPolicyRescuesALabWhoseDisksAreAllFull` | It failed in 3 runs of 30, each with a 507 just after the drop. It waited for one node's drop, and a node takes its room back after that. | It waits until each node's status says that it has room, and then still wants the first publish to succeed. |
| | `TestExpiryThroughAllFaults` | CI's output was not kept. On 22 shared cores it failed again, since a cut of 400,000 pinned claims took up to 47 s. | A collector now remembers counts between markings. The test then passed at a load of 150 to 500, with 695,000 claims held. |
| 458bb33 | `TestAnExplanationReadsFewOfItsSubjectsNotes`, with the race detector | Covering entries had grown, and a batch of them grew by `append`. That took 81 to 96 bytes a note of the test's 100, and up to 108 with the detector. | The batch grows fourfold: 62 to 91 with the detector, in 40 readings. |

The changes to tests from 98aabb0 on have had no independent review, but for that of `TestAPolicyRescuesALabWhoseDisksAreAllFull`.
A model that had not written it found it as strict, except that room may now come up to a minute after the drop, for which the docs promise no time. It passed 20 runs of 20 on a busy machine.

## What was wrong with the plan

- **Idle priority does not make work free.** The gate's design ran all lanes at once, with the simulation and the storage tests at idle priority. The host does not see priorities: with every core busy, it took time from the labs too.
- **So the lanes mostly take turns, and the gate misses its 15 minutes.** It needs about 23,000 s of CPU. At 487c755 lint took 3 minutes, the packages and planted bugs 9, and the real processes 7. The background lane had not ended by then, and the long test waits for it.
- **The long test feeds on slowness.** Its load goes on while its faults wait, so a slow machine has more claims to cut, audit and check. On 8501bcb9 it passed in 2,115 s on a machine that was mostly full, against about 600 on a quiet one.
- **A failure of lint stops the run,** and two such runs were taken for running ones. That cost 17 minutes.

Topic: Tests
