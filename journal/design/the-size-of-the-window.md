# The size of the window

## The problem

[The window](flow-control.md) let each node have 64 claims and two seconds' worth on their way. With 60 nodes that is 3,840 claims before any news comes back, or 4 s of work on two cores, and watermarks last 4.3 s.
Once they lapsed, reads stopped and the lab stored little with its cores full ([006](../bugs/006-heal-and-overload-got-worse.md)). A node that heard no tree had no window at all, so an overloaded lab that restarted never agreed (1015).

## The options

The first two rows are prototypes' figures.

| Option | Result |
| --- | --- |
| `256 / nodes` plus 0.3 s of what comes back, and no other sign | It ended the collapse, but failed three simulated tests, and would throttle far sites. |
| **That part of 256, plus three spans of what comes back**, where a span follows the least trip | Kept. It stored 660 to 685 a second of 9,000 offered, with no read refused. |
| Refusing ahead of all routing; seeking no turns while refusing | Each gained little, since a refusal already comes before any parsing. |

On real processes, 60 nodes share two cores of a busy machine, and the onset counts. Each figure is one run, with 1a5a7f9's in brackets.

| Offered a second | Stored a second | p99 delay, s | Reads refused |
| --- | --- | --- | --- |
| 9,000 single claims, for 40 s | 551 (298) | 2.3 (12.1) | None (10%) |
| The same for five minutes | 516 | 1.4 | None, but 10 of 18,000 failed for a cause that we did not trace |
| 20,000 in batches of 100, for 20 s | 1,424 (1,143) | 5.3 (7.7) | 1% (5%) |

Offered 1,060 or 1,460 a second, that lab stored about 1,000. So at nine times its capacity it stores about half, not the 80% that we wanted. It is refusing 8,500 requests a second on the same two cores. Memory peaked at 48 MiB in both long runs.

**Batches still swing,** between 100 and 4,000 a second, and a batch's delay counts its wait for each piece. Reopening the window five times as slowly while the node refuses changed nothing: 1,485 against 1,485, and 1,144 against 1,124.
When other work left the lab only 1.1 cores, refusing 9,000 a second took most of them, and it stored about 100 and refused reads.

### The onset, and the end

| Change | Why | In the simulation, at ten times capacity, the worst of 50 or 60 seeds |
| --- | --- | --- |
| A root tells at once of a jump in its lag | Each 100 ms before the news lets in a second of batches. | Batches' p99 fell from 2.5 to 1.5 s. That of single claims rose from 1.2 to 1.8 s, since a second surge came before the first refusal. |
| The window is narrow once the lab is far behind, and shrinks from 250 ms, not 200 | That surge; and batches left 19% of the capacity unused. | 1.7 s and 17%. But a long overload came to 94% of its limit, so we took 225 ms. |
| It widens as the last refusal recedes | A window of one claim refused chance bunches, and each refusal kept it narrow for 2 s more. | No refusal 3 s after an overload. |

## What a small window costs

In the simulation:

| | 1a5a7f9 | Equal parts | With the unused parts |
| --- | --- | --- | --- |
| 1,000 single claims at once on an idle node of 200, in a quiet lab | 0.2 s | 0.5 s | 0.1 s |
| The same beside 300 a second | 0.3 s | 1.0 s | 0.6 s |
| On a node of 800, in a quiet lab | 0.11 s | | 0.22 s |
| The same beside 1,333 a second | 0.35 s | | 0.98 s |
| There, 100 single claims; one batch of 1,000 | 0.19 s; no wait | | 0.57 s; 0.28 s |
| 2,000 a second over three sites, 30 to 140 ms apart: p99 to spread | 248 ms | 251 ms | 249 ms |

None was refused, but a burst of single claims in a busy lab still takes nearly three times as long, since each step waits for a wave. On real processes, 60 nodes at three sites took 1,333 a second with a worst delay of 380 ms, against 372.

A node that has sent far more than its part of the last span's claims may use the others' parts. **The first form of that was wrong.** When waves stall, a node's own claims are named before the others' are stored,
so on real processes many nodes took themselves for the main sender, and had 1,647 claims on their way. It now goes by the lab's last second too, and lends nothing after a slow trip or to a starved node.

## A start (1015)

A lab that starts looks like a split that heals, which widened the window by 2 s, and a node without an uplink waited for no claim. Now a node keeps to its part of 256 until it or a neighbour is ready.
It cannot tell a slow start from being cut off, so that ends after 2 s, which is less than a publish may wait. It goes on past that only while the node is starved and has an open link.

60 nodes are killed and started under load. The machine was busy, and each figure is one run.

| Cores, and claims offered a second | Build | With one copy | Ready, at the median | Agreed after the load |
| --- | --- | --- | --- | --- |
| 5, 6,000 | 1a5a7f9 | 2,583 | Not in 25 s | 12 s |
| | Now | 12 | 5.3 s, and the last in 7.3 | 0.8 s |
| 2, 3,000 | The small window alone | 25,836 | Not in 48 s | Not in 60 s |
| | And holding it from the start | 319 to 917 | 12.8, 14.6, 23 and over 25 s | Under 1 s |
| | And visiting peers more seldom while starved | 295 | 11.0 s | |
| | Or counting no claim as back until ready | 192, 319 | 7.5, 12.1 s | |
| | Both | 116, 208 | 8.5, 10.5 s | |
| 2, 50 | Holding it from the start | 6 | 3.4 s | 0.5 s |

We had guessed at a storm of searches for turns, but a node made only about 20 dials. Of the first 9 s, refusals took 26% of the processor, handshakes 24% and starting 14%.
Counting no claim as back was left out: a starved side that has no majority would take only its part every 2 s, for as long as that lasted.

## What is no queue

| Bug | Cause | Now |
| --- | --- | --- |
| [516](../bugs/516-one-stalled-disk-of-two-refuses-all-publishes.md) | Of two nodes the median is the slower. | Among two, a store reports no queue once a batch has taken 400 ms, and ten times what its pace predicts. In a larger lab that could hide sudden starvation, and is not needed. |
| [652](../bugs/652-flapping-link-gives-429.md) | We had guessed at claims that do not come back. In the simulation it was a root whose children's last reports, 700 ms late by its own flapping, stood for seconds. | A node that hears neither tree, and is not starved, goes by its own store. |

Topic: Spreading claims
