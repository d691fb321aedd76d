# 1944. Some simulated scenarios fail on a few seeds in 100 (open)

Found by [a sweep of fresh seeds](../measurements/the-simulation-on-fresh-seeds.md), on which each ran 30 to 100 times. Nothing is lost, and no answer is wrong.
But together they fail about one seed in four, so a change that shifts all of the mesh's random draws is likely to fail one of CI's four.

| Test | Seed | What failed |
| --- | --- | --- |
| `ALabThatStuttersDoesNotFlap` | 21006 | 24 changes of link against 20. The median is 6. |
| `APolicyHardlySlowsAHeal` | 21013, 21026 | 14.9 s against 14.4, and 14.2 against 14.16 |
| `ASlowRootOfACrowdedLab` | 21015 | 606 ms against 575, with a slow link |
| `NodesThatAnswerAfterARaggedStart` | 21018 | One start of 3,000. The root took a claim to have been pulled, and only named it, so its child waited a grace. |
| `AnOverloadDuringASplit` | 21022 | No agreement in 9 s. The median is 6.3. |
| `OneNodesBacklogReachesAllSoon` | 21026, and 21007 as the case ran these ten on 21001 to 21010, on build C | One node refused reads for 0.7 s. |
| `ASecondCopyDespiteItsHolder` | 21029 | A root's second publish had no second copy in 10 ms. |
| `ALabWhoseQueuesAreInItsSockets` | 21030 | The second root refused reads. |
| `RootsCannotStopAudits` | 21033 | No agreement in 60 s. A feigned heal allows an audit every 30 s, and one node spent its first on a peer that lacked the claim too. |
| `AFloodOfAFastLab` | 21083, on build B | 65.55 ms of work waited, against 65. |

Seeds are those of build A, unless stated. Only the two with a cause above were traced, and no fix was tried. The case is in `test/open/long`.
