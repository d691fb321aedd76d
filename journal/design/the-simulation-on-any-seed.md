# The simulation on any seed

## The problem

The simulation was green on CI's four seeds, and on few others. Over 28 other seeds, 11 tests failed: 26 runs of 6,404. One unused random draw failed CI 14 times in 30, on two tests alone. So any change to the mesh was a lottery, and
the way to win it was to try variants until one passed.

## The options

| Option | |
| --- | --- |
| A random stream for each purpose | It would hide the failures, which are real: each is a history that a lab can have. |
| Wider limits | The same. |
| **Find each cause, and measure the slack** | `bench/seeds` prints how much of its limit each check uses on its worst seed. That names the next failure before it happens, and shows what a fix has gained. |

No test's limit, timing, load or seed was changed.

## The causes

Shares are of the test's limit, on the worst of 20 to 100 seeds.

| Test | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| Three of overload | [The window](the-size-of-the-window.md) was too large. | A smaller one | 144%, on 4 seeds of 28 | 136%, on 1 of 100 |
| `ATenthOfTheNodesFail` | One seed in eleven loses both roots. | Four, below | 165% | 86%, with both lost on every seed |
| `ManySlowNodes` | Heartbeats fell between the stalls of a slow disk, so its children took 3 to 13 s to leave. | `Stuck` outlasts the stall. | 207% | 38% |
| `ALongHeal`, `AnOverloadDuringASplit`, `NoNodeServesMany`, `AHealGoesOn` | One node served two. The seeker had spent its 0.8 s on the scraps of peers that had just begun, or a dial into the split still kept it from the one free peer. | It holds out for a turn, and dials afresh. | Over 100% | 88 to 97% |
| `AnOverloadDuringASplit` | Refusals outlasted the overload by up to 4.75 s, into the heal's long trips. | A heal ends them. | 1 seed in 50 | None |
| `NodesThatHaveHealed`, both | A slow node was crowded between two of its pulls, and again each second. Small backlogs took no turns at it ([517](../bugs/517-healed-nodes-crowd-a-slow-one.md)). | It is spared in a heal, and for 4 s. It says that it is slow. | 392% | 79% |
| `ConfirmsShareAFlush` | A link's two Confirms left together. | The second waits half the usual answer, up to 4 ms. | 102% | 83% |
| `AFirstStart` | News waited 175 ms at each of six or seven hops. | 125 ms | Over 100% | 82%, and its frames rose from 80 to 92% |
| `WatermarksAreYoung` | An inner node held a child's watermarks for 250 ms. | 190 ms | 99% | 85% |
| `TenTimesItsCapacity` | News of the onset waited for a wave. | [It goes at once.](the-size-of-the-window.md#the-onset-and-the-end) | 127% | 99% |
| `ANodeAmongFrozenPeers` | Open repair links escaped the bound on dials. | They count. | 121% | Passes |
| `ALargeLabTakesTurns` | The two roots lengthened their waves at different seconds. | The rate slides. | 1 seed in 76 | Passes |

A peer at a later cut was also taken to be far behind, and no timer ended an absent node's grace. A link now skips at 160,000 claims, and a search pauses 300 ms for each place.

### Both roots

| Change | Failures |
| --- | --- |
| Leave a silent uplink after 400 ms if the other tree brings no waves, though its uplink speaks | 6 seeds of 40, which was worse: the trees now mended one at a time |
| And send up again all that was on its way, whenever the way to a root changes | 1 of 40 |
| And count only a present keeper as having been sent a claim | 10 of 100, from here on with both roots lost on each |
| Tell the children of a move at once | 10 of 100. We took it out. |
| **A poor uplink stays poor until it speaks** | None of 100 |

The new root had gone back under the dead one 4 ms after it began to lead, because the other tree had spoken again. Only a trace of its frames showed that.

### Wrong turns

- Holding out for a turn, before the comparison had ended, passed over whole backlogs: the first answer gives only a lower bound. Doing so where no large backlog was known raised a short heal's cost from 80% to 118%.
- Holding out whenever the tree told of a heal cut `ALongHeal`'s worst seed from 97 to 85%. But on real processes a heal of 2,000 claims, which has no turns, then brought 1.36 to 1.63 times the missing bytes, against 1.19 to 1.28. We took it out.
- Remembering `Stuck` from a frame's arrival blamed a store for the time that the frame had waited for a parent, and all left a healthy root.
- News every 100 ms left a first start 73% of its time, but took 95% of its frames.

## Checks that were wrong

| Check | Fault | Now |
| --- | --- | --- |
| `converge` | It counted the claims before waiting publishes were let in, and called a late one lost. | It waits for all. |
| `ADrainAroundACollection` | It gave 30 s to a cut that must wait 30 s, and passed by the phase of its poll. | It wants 30 to 30.01 s. [Both were reviewed](two-replaced-checks.md). |
| `AnyMajorityRestarts` | It called a claim lost whose two copies were on nodes left stopped. | It then starts those, and wants that claim too. |

Six switched rules also passed their scenarios by luck. Each now has a direct test.

## The result

**We wanted the whole simulation on 30 fresh seeds, and the flow and heal scenarios on 100. That has not been run:** a seed takes 7 minutes of processor, and the machine was full.
All but the test of 1,000 nodes passed on seeds 1 to 6 just before the last change, and on 301 and 302 before the last two. The figures above come from sweeps of single tests, each made as its fix went in.

At the end, the scenarios of heals and splits passed on about 20 seeds, and ten variants with unused draws failed neither of the two tests. Four tests of overload ran on 100 fresh seeds, and one run failed ([818](../bugs/818-overload-tests-fail-on-some-seeds.md)).
The least slack beside that is in `TenTimesItsCapacity` (99%), `ALongHeal` (97%) and `AFirstStart` (92%).

[A later sweep](../measurements/the-simulation-on-fresh-seeds.md) ran it.

Topic: Tests
