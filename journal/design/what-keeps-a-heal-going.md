# What keeps a heal going (nothing kept)

> Superseded by [Live work comes first, and late is not missing](live-work-comes-first.md).

## The problem

After many restarts on busy cores, [the heal feeds itself](../bugs/3102-the-heal-after-a-restart-feeds-itself.md). [Two earlier attempts](telling-live-claims-from-a-backlog.md) took gaps and searches for the cause.
We ran them on cores set aside for the lab, and logged the end of every pull to see what remains.

**Each figure is one run, and the cores were virtual.** Their speed varied about twofold: 841 claims a second kept four 74% busy in one run, and 403 kept them 79% busy in another. So the runs show what fails, and cannot rank the variants.

## The earlier attempts

100 nodes on four cores, from 30 to 60 s after 40 have started again.

| Build | Offered a second | Busy before, and after | Stored a second | Of the 60 others, refused reads |
| --- | --- | --- | --- | --- |
| fdd3cf9e, with the log lines | 583 | 73%, 100% | 422 | 60 |
| The peer marks live claims, on its earlier base | 500 | 73%, 100% | 226 | 60 |
| The first draft: at an established node only a large pull is a backlog, unless the peer was apart, and a small backlog is listed | 403 | 79%, 73% | 374 | 2 |

## What the log shows

A calm lab makes about 5 pulls a second. From 10 to 50 s after the restart, fdd3cf9e made 130 to 200, and they brought 10,000 to 18,000 claims a second.
From 20 s on, most were Mends at nodes that were already through with their backlog. Such a node does not search, and what it pulls leaves no gap. So two other loops are at work:

- **Pulls that are put off.** In a heal, a pull that finds 65 live claims runs alone. Up to seven beside it throw their comparisons away and begin again, and one of those finds the next 65.
- **Tree links that give up.** A link waits about a second for the claims that it has named, and then calls for a pull. On full cores waves are that late, and the pulls make them later.
  In the two runs that counted, links ceased to be level at least 1,850 and 398 times for that, and 187 and 91 times for a backlog's gap. Both runs had rule 6 below, and were overloaded from the start.

In the worst runs, uplinks were also dropped as silent, and the commonest pulls were then from nodes outside the puller's trees.

## The rules that we tried

1. A node that is through does not begin again a pull that was put off.
2. A node in trees with enough of the lab stays established, though it knows of no heal.
3. Only a large backlog has a pull start or prolong a search.
4. In a heal that follows no split, a node is through from the start.
5. A backlog of up to 4,096 claims is listed on the tree links, at any node.
6. A link waits 5 s for named claims, and not 0.9.

| Rules | Nodes, cores | Offered a second | Busy before | Nodes that stayed up, and refused at about 30 s | Busy then |
| --- | --- | --- | --- | --- | --- |
| 1 | 100, 4 | 600 | 58% | 0 of 60 | 65% |
| 1 | 100, 4 | 841 | 74% | 2 of 60 | 100% |
| 2, 3 | 80, 3 | 520 | 58% | 0 of 48 | 60% |
| 2, 3 | 80, 3 | 790 | 74% | 46 of 48 | 100% |
| 2 to 5 | 80, 3 | 496 | 79% | 0 of 48 | 72% |
| 1 to 5 | 80, 3 | 769 | 81% | 22 of 48 | 100% |
| 1 to 5 | 100, 4 | 850 | 82% | 60 of 60 | 100% |
| 1, 4 | 100, 4 | 367 | 100% | 0 of 60 | 100% |
| 1 to 4, 6 | 100, 4 | 438 | 91% | 60 of 60 | 100% |
| 1, 6 | 80, 3 | 397 | 99% | 48 of 48 | 100% |

The case asks for 68 to 84% beforehand. The runs at 58% were too easy, and in the last three no rate was found that left room, so rule 6 has not been judged.
Rules 2 to 5 held once, but with rule 1 added they failed twice, at higher rates. Rules 1 to 5 together also failed six of repair's simulated scenarios on seed 1,
among them `ABacklogCrossesASharedLinkAFewTimes` and `RootsThatAnswerNoPullDoNotStopTheRest`. So nothing was kept.

## Wrong guesses

- That gaps and searches were the whole loop. With rules 1 to 5 there were still over 100 pulls a second.
- That a fixed rate makes runs comparable, if nothing else is given the same cores.

## Left to try

- The first draft's test of a backlog, only at a node that is through. That draft ended the load on the cores, perhaps because small pulls then run side by side. A split's heal, which it harmed, is over by then.
- Not to pull from a neighbour whose waves still come, however late, while flow control slows the lab.

Topic: Repair and readiness
