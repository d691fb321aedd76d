# The time of the code under test

**The problem.** `open_count` compared a resolve with when a claim was made. A fuzzer that still runs yesterday's build, or a report that is imported late ([824](../bugs/824-second-report-of-an-old-run-reopens.md)), reopened a fixed bug.
Version 6 had room for `built_at`, and nothing read it.

**The rule.** Wherever `open_count` read an observation's `at`, it reads `built_at` if there is one. Nothing else does, so no `count`, credit, void or age moves with it. The choices here were reasoned, and not built side by side.

| Choice | The other way | Why not |
| --- | --- | --- |
| It dates the claim's run too | It limits its own claim alone | The same log, imported again without the time, would reopen the finding. |
| A block whose `built_at` is after its `at` is invalid | The count takes the lesser | A wrong time would pass unseen. |
| Below level 3 it is refused | It is left out, as a key is | The claim would reopen the finding, which is what its agent asked it not to do. |
| Expiry keeps every claim that has one, while its finding stays | It keeps each stretch's newest build | A later retraction can take that one and leave others. So such claims do not thin out, like those with a run. |
| It is a third number among a step's extras | Read the block | A reckoning reads no blocks. Only a block of version 6 has extras, so the index keeps its version. Each claim in a dossier takes 8 more bytes. |

## The import never takes it from a report

A scan tested nothing newer than its own end, so [the second look](two-histories.md) proposed `endTimeUtc`. We found no test of that time which never hides a regression.

| Guard | What passes it |
| --- | --- |
| Pass over 1970, 1980 and other well-known constants | Any other fixed time, and a scanner whose clock is slow or that writes local time with a `Z`. |
| Believe it only if it is near the file's time of change | A slow clock wrote both. A copy has another, so it would sign another claim. |
| Believe it only under a `--run` that the finding already has | The claim would depend on a read, as in [1280](../bugs/1280-copy-of-an-old-import-across-a-split.md). And a job that keeps its name is the very one whose regression would be hidden. |

To show a fixed bug as open costs a second resolve, and to hide a regression may cost a release. So the user gives the time, with `import --built-at`.

**Tests.** The store's oracle has the rule, and a quarter of the random observations have the field. `TestWhatAResolveLeavesOpen` has four histories by hand, and `TestExpiryKeepsTheBuildThatReopenedAFinding` fails without the rule of expiry.
The fault tests' workload gives no `built_at`, so their checker does not know it.

Topic: Counting
