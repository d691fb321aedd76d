# A planted bug that was blamed by chance

`TestPlantedBugs/two-witnesses-pin-nothing` makes expiry drop findings with two witnesses, which the policy keeps. It wanted the checker to blame the watch's promise.
Once, at the last release, the checker reported lost claims and wrong numbers but no wrong fall, and the run failed though the bug had been caught.

A wrong fall needs more than the loss does: the finding must have no claim with a run, and a watch must have followed the node through the drop. Six runs of the planted build gave:

| Promise | Violations in each run |
| --- | --- |
| Acknowledged claims survive | 7, 10, 18, 21, 22, 27 |
| A watch reports each rise and fall once | 6, 9, 12, 12, 12, 18 |
| Expiry takes only what the policy lets go | 2, 2, 2, 2, 4, 5 |

The third is the promise that the bug names, and was the first guess, but at under three a run it would miss about one run in sixteen.
The row now wants the first, which is what the bug does to a user, and which the failed run did report. Its workload, timing and seed are unchanged.
The run without a wrong fall was not seen again, so its cause is inferred and not shown. `watch-tells-no-fall` still holds the checker to the watch's promise.

## A second model's verdict

**The old row was wrong, and by chance.** Three watches report each wrong fall, which is why every figure in that row is a multiple of three. So those runs had only 2 to 6 such findings, 3.8 on average, and about one run in 45 has none.

**The new row was looser in one way.** `watch-tells-no-fall` is caught by another check, of what a watch ends with. No run of real nodes still showed that the checker sees a fall with no cause under a policy.
So `witnesses-pin-nothing` now lets expiry drop findings of any count, in the same scenario, and wants the watch's promise blamed. In eight runs it had 6 to 20 such findings, 12 on average.
The old bug had 4 to 14 in eight more runs, and 7 to 18 lost claims.

## Another, which the load seldom met

`retraction-goes-by-its-id` changes a count only where a backdated retraction has a standing claim between it and its parent. The usual load backdates one claim in a hundred, and the checker saw 14, 18, 38, 0 and 0 wrong answers in five runs.
The bug now has a scenario of its own, which backdates one in ten: 122, 187, 231 and 326. With the bug off, that scenario kept every promise in the same four runs. No other scenario has changed.

## Cases that are played, and not drawn

`dropped-body-comes-back` was missed once: its 1,184 claims had five relays that dropped a body, and no relay of any of them. `witnesses-pin-nothing` once lost 579 claims with no wrong fall, probably since every finding that fell had another excuse.
Now every agent first plays the rare case, on a subject of its own. Violations in one run before and one after:

| Bug | Before | After |
| --- | --- | --- |
| `dropped-body-comes-back` | 19 | 155 |
| `witnesses-pin-nothing` | 37 | 209 |
| `two-witnesses-pin-nothing` | 8 | 125 |
| `resolve-expires-before-its-finding` | 7 | 47 |
| `pool-forgotten-at-restart` | 9 | 31 |

The two bugs of a total have a scenario of their own: see bug 1921.

Topic: Tests
