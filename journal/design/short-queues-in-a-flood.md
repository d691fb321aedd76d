# Short queues in a flood

## The problem

Beside a flood of batches that filled every core, a quiet agent's p99 to its 201 was 397 to 549 ms, where 250 is wanted ([1121](../bugs/1121-a-quiet-publish-waits-on-full-cores.md)).
The load is `echomem load --nodes 4 --burst 1 --duration 8s --flood 300000 --flood-batch 100`, with the nodes on four cores.

[We had blamed the keeper's link](cheap-refusals.md#a-quiet-agents-wait), on which a quiet claim follows its node's batches. That was mostly wrong.

## Where the time goes

These are timers inside the nodes, in ms at the median and at p99. They are from one run on an EPYC, whose two labs stored 20,800 and 20,100 claims a second. Two other runs had the same shape.

| Stage | As it was | With a lane for batches |
| --- | --- | --- |
| The gate | 0, 51 | 0, 53 |
| Gathering single claims | 11, 42 | 10, 36 |
| Storing them | 0, 66 | 1, 83 |
| Waiting to ask the keeper | 4, 122 | 1, 74 |
| Its answer, which has the next three in it | 18, 185 | 15, 126 |
| The keeper's queue | 0, 65 | 0, 48 |
| Its store | 1, 90 | 0, 56 |
| Its flush | 0, 29 | 0, 30 |
| **The whole call** | 94, 397 | 64, 279 |
| Any one wait for the store's writer | 0, 53 | 0, 61 |
| Any one wait for the mesh's lock | 0, 27 | 0, 27 |

No stage stands out. Each takes a lock or needs a core, and waits for whatever batches are under way. So the cause is how much work the window lets in at once.

## What was tried

Four labs ran side by side on that machine. Its host was very short of processor, so runs in which the load tool itself was over 15 ms late at p99 are left out.

| Trial | Stored a second | A quiet publish's p99, ms |
| --- | --- | --- |
| None | 19,500 to 20,800 | 332, 397, 639, 1,704 |
| A lane for batches | 18,100 to 21,900 | 279, 340, 352, 504 |
| Eight open questions on a link, not two | 16,900 | 590 |
| `GOMAXPROCS` of 2, not 7 | 20,700, 24,500 | 877, 1,753 |
| The lane, and no timer slack | 17,000, 20,900 | 397, 463 |
| The lane, and no BBR | 18,400, 22,600 | 270, 504 |
| **0.6 of the window** | 18,200, 19,500 | 141, 143 |
| That and the lane | 18,200 to 21,400 | 133, 164, 166, 176 |
| 0.4 of the window, and the lane | 12,300, 14,600 | 52, 102 |

The lane was built whole: a flag on `Confirm` and `Confirmed`, two open questions for each lane, and a keeper that stores the two apart. It adds nothing to the smaller window, so it was not kept.

**The floor.** A window of less than one wave, 50 ms, leaves cores idle. At 0.4, or 34 ms, a third of the goodput is lost.

## What was built

Where waves leave early, an overloaded lab's window now holds 52 ms of claims, not 86. Nothing changes in a lab that stores under 1,800 a second.

- The window also held one and a half of the least trip. Scaling that by 0.6 would give a distant node less than one trip. So only the margin shrinks: it leaves out the wait for a wave.
- With one node flooded by batches of 1,000, the first version stored 24,500 and 25,600, against 26,900 and 30,600, and its quiet agents had been well served already. So a node that sends nearly all of the lab's claims keeps about the old span.
  It then stored 16,100 and 15,300, against 14,600 and 15,000, on a busier machine.

## What it gained

In alternate runs on a busy Xeon, at the lowest priority. No quiet call was refused. Only the last row has the rule for one sender.

| Stored a second, before | After | Quiet median and p99 in ms, before | After |
| --- | --- | --- | --- |
| 23,800 | 25,600 | 86, 332 | 38, 184 |
| 26,600 | 25,200 | 67, 369 | 34, 184 |
| 28,300 | 26,100 | 114, 1,049 | 25, 105 |
| 19,500 | 26,200 | 113, 463 | 35, 190 |
| 19,800 | 18,800 | 131, 1,032 | 53, 227 |
| 20,500 | 19,600 | 120, 1,032 | 49, 186 |
| 18,800 | 15,900 and 17,700 | 111, 549 | 46, 197 and 44, 182 |

The flood loses 5% in the median pair. In the simulation it lost at most 4%, with one-way delays of up to 50 ms. Real disks and distant sites were not timed.

Two loads still miss 250 ms. Both were run with the first version.

- Beside 100,000 *single* claims a second, the p99 was 3.1 and 4.4 s before, and 2.9 and 4.2 s after. Its stages were not timed.
- With eight nodes on the four cores, in one pair while the machine grew busier, the p99 went from 721 to 516 ms, and what was stored from 11,900 to 9,300.

## On another machine

Three runs each, in turn, of `bench/capacity/run.sh --duration 7s` on six nodes with a core each of an EPYC, whose host withheld some CPU in all of them.

| | Before (81fc0207) | After (bb752b82) |
| --- | --- | --- |
| 300,000 a second in batches: thousands stored a second | 23.9, 24.7, 18.9 | 36.7, 25.4, 28.1 |
| A quiet agent's p99 to a 201 there, ms | 795, 926, 688 | 385, 356, 397 |
| 27,000 singly: thousands stored a second | 25.2, 22.8, 26.8 | 23.8, 21.6, 24.4 |
| A quiet agent's p99 there, ms | 549, 512, 332 | 487, 811, 446 |

So batches lose no goodput, and single claims may lose 5 to 9%. **The aim of 250 ms is missed on this lab.**

Topic: Publishing and load
