# On real machines

## The problem

One machine cannot show what a power cut does to unflushed writes, and its nodes share a kernel, a clock and a loopback.
The aim was 800 nodes on 50 or more machines, after a small rehearsal.

## The rehearsal (1dd8193)

60 nodes with 300 agents, on 12 virtual machines of 4 EPYC cores in two sites, with a thirteenth running
`labcheck -for 250s -seed 4101 -feeds 12` at 1,333 claims a second. Traffic went through tunnels that use the machines'
own cores, with a least round trip of 3 ms and packets of up to 60,000 bytes. One run. Times are p99 in each 10 s window.

| From | Fault | To a 201 | Publish to counted | Outcome |
| --- | --- | --- | --- | --- |
| 0 s | None | 27-30 ms | 180-183 ms; worst followed node 192 | |
| 25 s | One machine loses power for 8 s | 27-47 ms | | Ready again within 7 s of its start. |
| 50 s | All 12 lose power; half do again 1 s after restarting | 329 ms | | All 60 ready within 3 s of the last start. |
| 85 s | One machine is frozen for 15 s | | | Its five nodes each saw the pause and caught up. |
| 115 s | 80 ms and 1% loss between the sites, for 40 s | 184-226 ms | 307-372 ms; worst 429 | Kept up. |
| 165 s | The sites are split for 60 s | 13-15 ms | | Level within 10 s of the heal, under load. |

The empty cells are windows in which the followed feeds included the failed nodes, so their delays only measure the fault's length.

332,627 claims were sent and 325,374 held; the rest were sent to dead nodes or cite parents that never came. The checker
found every promise kept: no 201 or 202 was lost. `verify` found all 60 stores sound afterwards.

### What it found

- Two honest uplinks were shunned for withholding claims, somewhere among the pause, the slow link and the heal. They were only late.
  A node now needs several peers' word before it leaves an uplink, and does not log that as misbehaviour.
- The heal began 5 to 8 s after the network returned, which is a large part of a 20 s allowance.

## The lab's size (7ddb540)

800 nodes on 94 machines, with the delays in docs/performance.md. In turn: a tenth of the machines killed, frozen and cut off, the
top among them; a slow link; half of them losing power, and one of those its disk; and a split of 608 s. 1,106,597 claims were
sent and 1,098,551 held. No 201 was lost, and no count or field was wrong. Four 202s went with the wiped disk, as they may.
`verify` found all 800 stores sound.

**The fifth promise was broken.** The nodes agreed 78 s after the heal. At 68 s, 799 were level and one was not: a child of
the top, gaining 3,600 claims a second while it received 12 MB a second. Over its life it used 206 s of CPU, against 59 to 69 for
the other nodes on its machine. That is the fault of [the long heal](repair-and-readiness.md) again, which we had thought fixed: we
infer that its neighbours were comparing, over and over, all that it lacked. We took no profile.

| Option | Outcome |
| --- | --- |
| Give up on any pull from a busy peer | Not built. In a heal every peer is busy. |
| Rest between pulls from one peer | Not built. Each would still compare everything, and a node can have 30 children. |
| Put a pull off for 3 s once it has compared 32 kB with a busy peer and found nothing (38dab9a) | Kept. The nodes agreed after 59.6 s. |

That second run made the same gap in 202 s at 4,000 claims a second, with no earlier faults, on machines that still ran the first
lab idle. One run of each, and not alike, is weak evidence. The checker found every promise kept, the fifth by 0.4 s.

| Seconds after the heal | 10 | 17 | 24 | 31 | 38 | 45 | 52 | 59 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slowest node, thousands of claims | 379 | 380 | 400 | 429 | 432 | 497 | 797 | 813 |
| Median node | 553 | 695 | 787 | 792 | 798 | 806 | 813 | 813 |
| Pending in all, thousands | 90 | 116 | 102 | 56 | 39 | 33 | 8 | 2 |

So two things are left. A few nodes make almost no headway for 40 s, and we do not know why; the pull from a random peer of the
other side being put off, or lost with its link, is the first thing to look at. Fifty nodes also
suspected an honest uplink of withholding during that heal. And every chain of pending claims through those
nodes waits for them. The first step should be a simulation that charges for compared bytes, since today's counts only blocks.

## A rehearsal of the rebuilt heal (ea899fc)

The heal was then [rebuilt](healing.md), and tried once on 240 nodes on 27 machines. Each node was 403,000 to 486,000 claims short.
They agreed 31.6 s after the heal, bound by CPU. Every promise was kept, and the peak private memory was 281 MiB. Only these figures
were kept.

## What these runs cannot say

The slow link ran with very large packets, so 1% loss hit few bytes. With 1,500-byte packets and loss-based congestion
control, one connection should carry far less than the lab's peak; docs/protocol.md states that limit, which is unmeasured.

## Wrong guesses

- That 16 nodes would show what a heal does. They have one inner level, and no node with many children far ahead of it.
- That machines would be there when wanted. After the rehearsal none could be had for over an hour, so the large run came last,
  with time for one fix. It should have followed the rehearsal at once.
