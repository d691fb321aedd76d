# Remembering counts between cuts

## The problem

Every cut judged all the old claims again. In `TestExpiryThroughAllFaults` each of 16 crowded nodes took 15 to 45 s for a cut of 400,000 claims that dropped one in a hundred, and the test failed.
At 15 million lifelike claims a small cut took 61 s. The aim was a third of the CPU, in bounded memory, with the same claims dropped.

`bench/cuts` replays a stopped node into a new store, and cuts it again and again. It gives the whole process's CPU until it is idle again, and a digest of what is left.
Its profile of a node from that test, with three voids between cuts:

| Share of a marking | Work |
| --- | --- |
| 56% | `CountAtLeast`. Of its 20,000 calls, those for findings of 4 to 15 steps took seven tenths, in walks over conclusions' roots. |
| 18% | Links, joined groups, and the relays of pinned findings |
| 11% | Following up the claims that were kept after the sweep had passed them |
| 9% | The sweep itself |

## The choice

- **Remember answers, and not decisions.** A collector keeps what its survey has said of each finding's count, each link's witnesses and each joined count (`retention/answers.go`). The marking's rules do not know of it.
- **Forget what watches would hear of.** `Survey.EachChanged` names the findings with a new step, those that `AffectedBy` gives for a retraction or a late claim, and those that new records touch. A drop forgets the findings that lose a claim.
  A new policy forgets nothing unless its count differs. A restart forgets all.
- **Count a finding at its last step.** The sweep meets that first, and its sum bounds the count. A pinned finding's claims are then kept as they pass, and are neither gathered nor read again.
- **Three passes that could change nothing have gone.** A large finding is counted by a few late steps before it is folded. Observations are judged alone only beside a conclusion. Evidence is read only if a step may still go.
- **A reclaim copies survivors' codes**, however few they are. It used to train a dictionary and pack them again if half of their file had gone.

| Other option | What is against it |
| --- | --- |
| Forget everything at any record or policy, as first planned | The long test voids every two seconds, and signs its policy again before each fault. |
| A stronger `SurelyCount`, with nothing remembered | We guessed that hot findings were the cost. They were a tenth of the counting. The dear ones have a few steps, which are conclusions. |
| Remember which claims stayed, and why | A kept claim can be its own reason through a cycle of rules, so each lost pin needs a retraction of all that it kept. Not built. |
| Keep the answers on disk | It would make a node's first cut cheap too. Not built: a wrong one would outlast a restart. |

## Figures

CPU seconds of all cuts but the first. Each column adds to the one before. One run each, on a machine whose load was 70 to 200, so differences under a fifth are noise. Every digest was the same in all builds that ran.

| Store | Before | Answers and early pins | The three passes | Copied codes |
| --- | --- | --- | --- | --- |
| The long test's, 400,000 to 500,000 claims, 6 cuts | 23.8 | 6.1 | | 7.2 |
| The same traffic on four nodes, 150,000 claims, 5 cuts | 6.5 | 3.3 | | |
| Lifelike, 1.6 to 1.9 million, 3 cuts of 200,000 | 35.4 | 17.1 | | |
| The same with a far horizon | 119.8 | 109.4 | 74.6 | |
| Lifelike, 500,000 with nothing pinned, 4 cuts | | | 33.6 | 19.2 |
| One crash of 350,000 runs under a total, 2 cuts | 14.9 | 14.6 | 5.7 | |
| Its live heap, MiB | 359 | 321 | 204 | |

Two more runs of the long test's store, old and new in turn, took 25.1 and 29.3 s before, and 7.4 and 6.3 now. Its first cut took 1.7 to 2.2 s in either build.

On a quiet machine, in turn, a lifelike store of 1.1 million took 5.9, 8.9 and 6.2 s for its first cut, and now 6.4, 8.8 and 5.9. Its second took 6.4, 7.9 and 7.3, and now 4.1, 4.0 and 2.6.
Those runs were stopped by a time limit before their third cut. The lifelike traffic is that of [a generator that is not in the tree](../paths/lifelike-traffic.patch).

**So the third is met only where survivors far outnumber what has changed**, and never by a node's first cut. What is left in the lifelike store is a quarter counting what is new, a tenth finding what has changed, and six passes over rows or ids.

## What is still missed

- **A far horizon** evaluates each finding that keeps a far claim, at every cut. Remembering that needs the claims which were kept when the rule ran.
- **One hot finding under a total is still all in memory**, at several hundred bytes a step, for `Reasons` and `Givers`. Going over it in excerpts would bound that, with each origin's first and latest claims carried from one to the next.
  But each late claim then asks for the whole pass again, also in the writer's last turn before a drop. That needs reasons by group first, and was not built.
- **Survivors are still packed again**, by the retirement of dictionaries that [the guarantees](../../docs/guarantees.md) promise. That is once in about five days at 200 million claims, and no longer at each cut.

## Checks

`TestACollectorThatRemembersDropsWhatANewOneDoes` runs twin stores, and `TestASurveyNamesEveryFindingInWhichOtherClaimsStand` checks `EachChanged` by itself. Both passed 480 seeds.
We took out each of the six ways of forgetting in turn. Five failed those tests within 30 seeds. The sixth, after a drop, failed none, since a live finding keeps as many witnesses as pin it. It has a test of its own.
[A review](expiry-by-cuts.md#a-review-of-remembered-counts) followed.

`TestExactMarkingsAgreeWheneverTheyBegin` spends nine tenths of its time in checking every read of the store after each of 20 cuts. We found no way to make it faster that checks as much.

Topic: Expiry
