# Where a quiet publish waits

Beside a flood of single claims, a quiet agent's p99 to its 201 was given as 3 to 4 s ([1121](../bugs/1121-a-quiet-publish-waits-on-full-cores.md)), where 250 ms is wanted. This has the cause, and three trials. **None of them is in the product.**

## The cause

We guessed at a run queue full of refusals. That was wrong: with `--flood 100000` on four nodes no quiet call is refused, and in two smaller labs none of the flood's was either.

- **Most of the 3 to 4 s is a chain.** `echomem load` sends a claim once its parents have been answered, and times it from when it was due. One publish, timed from its sending, takes 350 to 600 ms at p99.
- **That wait is past the gate.** While nothing is refused the window holds 690 ms of claims, so all of a node's 1,000 connections are let in, and the gate's fair lines stay empty.
  In a trace of one node, 83% of all blocked time was in `gatherer.join`, 8% on the lock of the connections and 4% at the gate. A quiet publish's median was the flood's: 320 against 328 ms.

By Little's law, 1,000 under way at 5,000 a second take 200 ms each. A plain read on such a node with one core takes 219 to 344 ms at p99.

## A shorter window while nothing is refused

The trial holds k narrow spans, and at least 64 claims. The load is `--nodes 4 --burst 1 --duration 8s --flood 100000`, on 4b02af00, six times each in turn. Other labs ran beside it on an EPYC, whose host withheld CPU.

| Cores | k | Stored a second, thousands | One quiet publish: median, ms | Its p99 | p99 since due |
| --- | --- | --- | --- | --- | --- |
| One each | As built | 18.1-28.0 | 127-200 | 376-598 | 1,540-4,063 |
| | 2 | 17.3-24.5 | 139-200 | 454-778 | 1,736-3,604 |
| | 1.4 | 18.1-26.3 | 135-192 | 368-598 | 1,294-3,571 |
| | 1 | 16.8-26.5 | 115-169 | 360-860 | 663-2,719 |
| Four shared, `GOMAXPROCS` of 7 | As built | 12.0-23.7 | 143-229 | 348-573 | 2,392-4,128 |
| | 2 | 14.9-22.7 | 147-221 | 380-598 | 2,457-3,735 |
| | 1.4 | 14.0-22.9 | 135-182 | 348-475 | 1,572-3,080 |
| | 1 | 14.6-24.7 | 101-151 | 274-401 | 385-2,260 |

No run met 250 ms. A k of 1 helps on shared cores at no clear cost, but may slow a load that is rising, which was not timed.

## Turns for single claims, and giving way

Two nodes with a core each were offered 40,000 a second, on a very busy Xeon. Each figure is one run.

| Trial | Stored a second, thousands | One quiet publish: median, ms | Its p99 |
| --- | --- | --- | --- |
| None | 15.9 | 116 | 307 |
| An agent has at most 8 under way | 9.0 | 7 | 82 |
| 24 | 11.0 | 15 | 148 |
| 64 | 13.3 | 44 | 135 |
| A busy agent's claims give way, as reads do | 14.7 | 54 | 178 |
| That, and at most 64 | 13.8 | 18 | 120 |
| None, once the machine was busier | 13.1, 13.3, 13.3 | 139-141 | 311, 295, 320 |
| 64 there, built whole | 8.8, 10.3, 11.7, 10.0 | 49-65 | 244, 152, 213, 215 |

The whole form waits for 400 ms at most, and not at all where every publish is slow, as with a far keeper. Its last two runs also keep a running sum of the gate's tickets, whose searching and adding took 4.5% of the processor.

So turns meet the target in that small lab, but cost 12 to 33% of the goodput, probably since fewer claims share a write. They were not timed on a quiet machine, and were left out. Giving way looks the cheapest to try next.

## Watchers and reads

These are three runs of 4b02af00 on that EPYC, beside the floods above, from an outside load generator. The node has one core, and its lab of two stored all of 1,333 claims a second. The host withheld most CPU in the third.

| Load | Result | Target |
| --- | --- | --- |
| 1,000 watchers of one prefix that matches few findings: p99, ms | 156, 210, 179 | 250 |
| 1,000 that are each told of every claim | 1,161, 346, 3,934 | 250 |
| Reads a second of a finding with 500 witnesses | 1,673, 2,092, 1,480 | |
| With `witnesses=false` | 11,722, 7,475, 6,699 | 10,000 |

The second row is 1.3 million events a second, which [take a whole core](../bugs/1013-watches-share-their-work.md). When its runs ended, 96, 100 and 66% of the timed events had come, so two of its figures are too low. Neither miss was profiled.

## The open cases

Each ran once on three cores of the busy Xeon, with a build that had the turns, and failed.

| Case | Result |
| --- | --- |
| 006 | The heal cost 2.6 s against 2.7. The overloaded lab stored 4,599 against 8,290. |
| 1120 | It stored 617 of 775 a second, and refused one quiet publish and no read. |
| 1121 | None was refused, and the p99 was 5.6 s. The load shared the nodes' cores, so this shows only that the case runs. |

Still not run on this code: five minutes at ten times capacity, a restart under overload, and what the window costs a burst, an import and far sites.

Topic: Publishing and load
