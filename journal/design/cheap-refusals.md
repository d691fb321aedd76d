# Cheap refusals

## The problem

At ten times its capacity, a lab of 60 nodes on two cores stored about half of what it could, and refused reads ([1120](../bugs/1120-a-crowded-lab-stores-half-in-an-overload.md)). There were three causes.

- **A 429 cost about 55 µs,** of which 15 were its two system calls. The rest was routing, the token, headers and JSON, each from a cold cache. Refusals took a quarter of the processor, as much as storing did.
- **The onset opened thousands of connections.** Publishes waited for a second before any was refused, and each held one. A log of one node's gate showed trips of 1.7 s just after that.
- **Waves grew shorter as the lab fell behind,** since their length went by what it stored.

## What was built

| Part | Rule |
| --- | --- |
| `httpserver/repeat.go`, `flow/shed.go` | The bytes of an agent's last 429 answer its next single claims for 500 ms. The gate is still asked about each, and agrees only while its queue is full of agents that are about as busy. |
| `flow/gate.go` | A busy node refuses once its queue has doubled since its first 150 ms, and holds over 32 publishes and 3 s of work. |
| `pace` | Where nodes share cores, an overload gets the longest waves. |

Refusing by the queue's length alone would refuse callers that wait for each answer, since a node underestimates its rate at first. Their queue does not keep growing.

The first version repeated a 429 whose coverage dated from before its wait. The history checker saw a `synced_at` that was 5.17 s old on one, which we put down to that. A 429 is now repeated only while its coverage lasts.

## What each gained

These are a prototype's figures, with eight such labs side by side on 32 cores of an EPYC whose host was short of processor. Each could store about 650 a second, and was offered 9,000 for 15 s. One round in which every lab stopped is left out.

| Trial | Stored a second | Reads refused, of 750 |
| --- | --- | --- |
| None | 7 to 19 | 160 to 634 |
| No `unused` in the window | 3 to 64 | 184 to 547 |
| `SCHED_BATCH` | 8, 31 | 375, 506 |
| The longest waves | 12, 18 | 282, 346 |
| Repeated 429s | 29 to 206 | 107 to 246 |
| Those, the longest waves and no `unused` | 50 to 329 | 93 to 213 |

The early refusal came later. In one pair of runs on a busy Xeon, it left what was stored alike, 959 against 927, and cut a quiet agent's median wait from 356 to 94 ms, and its p99 from 2.5 to 1.0 s.
With all three, removing `unused` stored 1,078 against 788, and then 681 against 800. It stays, since it serves bursts.

On that Xeon the lab now stored 715 and 963 of 12,000 offered, beside 957 and 1,177 of 1,200, and refused no read. Release 1a5a7f9 stored 291 of 9,000, and refused 124.

**The limit.** A claim costs that lab about 1 ms in all, beyond its fixed costs. Nine refusals at the 15 µs of their system calls take 14% of that, before any switch between processes.
So 80% is near the most that it can store, and a machine with dearer system calls falls short. A caller that heeds `Retry-After` costs far less.

## A quiet agent's wait

With four nodes on four cores and a flood of batches ([1121](../bugs/1121-a-quiet-publish-waits-on-full-cores.md)), the window held 230 ms of claims, to suit waves of 175 ms. But 50 ms fill a wave there, so the rest only stood in queues.
Now a full wave leaves early in an overload too, and the span follows it down to 86 ms. In six runs of the prototype on the EPYC:

| Waves and span, ms | Stored a second | The flood's delay, ms | A quiet publish: median, ms | Its p99 |
| --- | --- | --- | --- | --- |
| 175, 230 | 21,400 to 28,300 | 680 to 1,049 | 112 to 156 | 451 to 1,524 |
| 59, 230 | 21,900 to 29,000 | 754 to 1,163 | 145 to 178 | 1,786 to 2,425 |
| 59, 114 | 22,700 to 30,200 | 410 to 549 | 84 to 122 | 381 to 1,786 |
| 59, 80 | 21,000 to 27,000 | 315 to 418 | 73 to 103 | 252 to 1,032 |

On the Xeon, the p99 went from 414 ms twice to 274 and 348. Timers inside the node gave, at p99, 64 ms at the gate, 25 for its own flush, and 262 for the keeper's answer.
A keeper answers each link in order, so a quiet claim waits behind its node's batches. We thought that only a second link would change that, [which was wrong](short-queues-in-a-flood.md).

## Where it ended

At 5d57a277, in three runs each in turn with 1a5a7f9, which is in brackets. Three labs ran side by side on the EPYC, whose host was short of processor in the first pair.

| Lab, and claims offered a second | Stored a second | Reads refused, of 750 | Quiet publishes refused | Their p99, ms |
| --- | --- | --- | --- | --- |
| 60 nodes on two cores, 900 | 717, 877, 914 (711, 749, 730) | None (none) | 26, 4, 1 (202, 135, 179) | 283 to 819 |
| The same, 9,000 | 462, 798, 813 (23, 137, 134) | None (435, 327, 3) | 7, 4, 0 (937, 923, 894) | 455 to 827 |
| Four on four, 300,000 in batches | 26,100, 32,200, 32,300 (22,600, 29,100, 29,100) | None (none) | None (about 8,000) | 397 to 549 (1,180 to 1,491) |

So the crowd stored 64, 91 and 89% of what it did at 900, which may be a little under its capacity. A few quiet publishes are still refused, and 250 ms is still missed.
In batches of 100 the crowd stored 753 in one run on the Xeon and refused 12 reads; with later changes to other parts it stored 2,688 and refused none. No run lasted five minutes.

36 nodes on three cores of the Xeon, killed and started under 6,000 claims a second, were ready after 4.5 s at the median and 5.3 s at most. That is one run, with as many nodes to a core as the 60 that took 5.3 and 7.3 s.

Topic: Publishing and load
