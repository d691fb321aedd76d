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

800 nodes on 94 machines. The p99 to counted was 219 to 236 ms when steady, 253 with a tenth killed, 1,073 frozen, 990 cut off, and
455 to 497 on the slow link. Private memory peaked at 202 MiB. In turn: a tenth of the machines killed, frozen and cut off, the
top among them; a slow link; half of them losing power, and one of those its disk; and a split of 608 s. 1,106,597 claims were
sent and 1,098,551 held. No 201 was lost, and no count or field was wrong. Four 202s went with the wiped disk, as they may.
`verify` found all 800 stores sound.

**The fifth promise was broken.** The nodes agreed 78 s after the heal. At 68 s, 799 were level and one was not: a child of
the top, gaining 3,600 claims a second while it received 12 MB a second. Over its life it used 206 s of CPU, against 59 to 69 for
the other nodes on its machine. That is the fault of [the long heal](../design/repair-and-readiness.md) again, which we had thought fixed: we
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

The heal was then [rebuilt](../design/healing.md), and tried once on 240 nodes on 27 machines. Each node was 403,000 to 486,000 claims short.
They agreed 31.6 s after the heal, bound by CPU. Every promise was kept, and the peak private memory was 281 MiB. Only these figures
were kept.

## The lab's size again (a4fda62)

800 nodes and 4,000 agents on 54 machines of 8 EPYC cores, in two sites, with one more running `labcheck -seed 91733 -feeds 20` at
1,333 claims a second for 862 s. We had planned for 80 machines and could not get them. So each ran 14 or 15 nodes with
`GOMAXPROCS=2`, where the last run's had 8 or 9. One run, after a trial of the steps on 12 nodes and 3 machines, which kept every promise.

**Every promise was kept, and the heal missed its aim:** 47 s against 45. 1,150,636 claims were sent and 1,142,446 held. No 201 was
lost. Ten 202s went with the wiped machine, and 2,245 claims still waited for parents that never came. No publish got 429.
`verify` found all 800 stores sound.

The tenth was the same 7 machines each time, with 105 nodes, and the top was on one of them each time. The 20 followed feeds were on
other machines. Times are in ms, over windows of 10 s that start with each fault.

| From | Condition | p99 to counted | Aim | Worst followed node | p99 to a 201 |
| --- | --- | --- | --- | --- | --- |
| 0 s | Steady, five windows | 223, 227, 215, 222, 218 | 250 | 254 | 18-21 |
| 50 s | A tenth killed, for 12 s | 258 | 500 | 270 | 19 |
| 80 s | A tenth frozen, for 17 s | 948 | 1,500 | 1,044 | 20 |
| 120 s | A tenth cut off, for 17 s | 859 | 1,500 | 900 | 14 |
| 160 s | 80 ms and 1% loss between the sites, four windows | 485, 476, 550, 525 | Keeps up | 1,004 | 189-208 |
| 210 s | 26 machines lose power for 4 s, and one its disk; two windows | 6,057, 3,059 | | 8,275 | 729, 37 |
| 260 s | The sites are split for 601 s, 414 nodes from 386 | | | | 18 in the median window, 273 in the worst |

The windows in which the frozen and the cut-off came back had a p99 of 4.3 and 2.7 s, since they count requests that had waited for
them. Those of the power loss include feeds that lost power. Its nodes were ready within 2.5 s of their start, and the 15 wiped
ones within 16 s.

`labcheck`'s own windows began 0.17 s after each fault, and gave 247, 790 and 858 ms for the three tenths. That left out the claims
that a fault hits hardest, so the table is from the same history, read again with `-timeline-from`.

### The heal

Each node was 400,000 to 427,000 claims short, and 27,000 were pending in all. The load ended 0.8 s after the heal began. `labcheck`
saw agreement 46.6 s after that. Samples of every node, a second apart, saw it 47 to 48 s after the heal.

| Seconds after the heal | 0 | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slowest node, thousands of claims | 715 | 721 | 767 | 801 | 828 | 876 | 946 | 1,011 | 1,142 |
| Median node | 741 | 771 | 846 | 920 | 995 | 1,084 | 1,140 | 1,142 | 1,142 |
| Pending in all, thousands | 27 | 53 | 93 | 165 | 258 | 388 | 407 | 97 | 2 |
| Median machine's cores in use, % | 8 | 98 | 98 | 97 | 97 | 96 | 34 | 12 | 2 |

The stalls of the last run are gone: no node stood still for more than two samples. The processors set the time. A node spent 26
to 47 µs on a claim, depending on its machine, and had half a core. The fastest machine's nodes had nearly all their claims after
27 s, and the slowest's after 47; that time and the cost of a claim correlate at 0.89. All nodes finished within a second of the
slowest; we infer that its pool held the last claims.
With a core for each node we would expect about half the time, but that is not measured.

The median node received 1.14 times the bytes a claim that it did when steady, and the worst 1.6 times.

Private memory, sampled every second, was at most 70 MiB while steady, 237 MiB before the heal and 301 MiB during it. The median
node peaked at 182 MiB.

### What else it found

- **The tree stays uneven.** After the cold start 27 nodes had over 10 children, and two had 30. After the power loss two others
  took 28 and 30, and still had 27 when the run ended 12 minutes later. Each sent 18 MiB a second while the lab was whole, and they
  had the two highest peaks of memory. That is within the protocol's limit, but three times the usual load. Not fixed: a
  node could go back to its own parent once that is in its tree, but would then also go back, each minute, to one that withholds. And
  no run of this size could have followed the change.
- Four times a node suspected an honest uplink of withholding. No harm was seen.

## The rebuilt mesh, with expiry (3976ed8, e2d565a, 89595a9)

Three runs of 800 nodes and 4,000 agents, on virtual machines of 8 EPYC cores with AVX-512 IFMA, in two sites. Each node had
`GOMAXPROCS=2`. One more machine ran `labcheck` at 1,333 claims a second, with its bursts and retractions, and timed 64 feeds.
Traffic went through tunnels on the machines' own cores. The machines' speeds differ: in one heal a claim cost 20 µs on one and 37 on another.
The steps were first tried on 12 nodes on one machine, and on 24 nodes on four.

Each run had 60 s of steady load. Then a tenth of the machines were killed, frozen and cut off, for 14 s each. Between the last two came
the guide's runbooks: drain and wipe, restart, `verify`, revoke, void, and a new machine. Then half of the machines lost power, and one of
them its disk. In the first and last run a node was then drained and retired. The policy was `--claims 60000 --at-least 40s --step 10s` until then,
and `--claims 800000 --at-least 2m` through the split, so that expiry could not make the heal smaller. The load ended with the split.

| | Aim | 3976ed8 | e2d565a | 89595a9 |
| --- | --- | --- | --- | --- |
| Machines; seed | | 60; 6101 | 100; 6501 | 100; 7001 |
| Steady p99 to counted, ms: all nodes | | 249 | 234 | 210 |
| The same, worst node | 250 | **263** | **276** | 246 |
| The same, in its worst 10 s | | 278 | 288 | 568 |
| p99 among the rest for 10 s: a tenth killed | 600 | 376 | 261 | 232 |
| Frozen | 600 | 499 | 543 | 290 |
| Cut off | 600 | 237 | 553 | 420 |
| The last frozen node is ready, s after it woke | | 74 or more | under 11 | 14 |
| The split | | 599 s | 200 s at 4,000 a second | 601 s |
| The median machine holds the other side's claims, s after the heal | | about 26 | 12 | 14 |
| The slowest does | 20 | **36** | **20.5** | **38** |
| Equal digests | 60 | 40.9 | 20.5 | **79.5** |
| Most private memory, MiB | | 1,100 | 331 or more | 319 |
| Claims sent; held; expired | | 1,099,435; 1,010,974; 59,393 | | 1,104,109; 1,021,205; 59,031 |

The top was among the killed and the frozen each time. It was among the cut-off too, but on 3976ed8 it had not yet got back into the tree,
so that 237 ms is no test. The second run's audit was not finished, so it says nothing of lost claims. Its feeds, and the first run's, were bunched on
few machines, because an even stride through the nodes met the order in which they were dealt. The last run's were drawn at random.

### The last run (89595a9)

**No acknowledged claim was lost, and no answer was wrong. The heal missed its aim, and the checker found the fifth promise broken.**
Seven 202s went with the wiped machine. `verify` found all 800 stores sound. The 720 nodes outside the tenth refused no read while it was
down, and neither side refused one in the split or the heal. All 400 nodes that lost power were ready within 7 s of their start.

- **The heal is bound by the slowest machine's CPU.** 86 machines had the other side's 385,000 claims within 20 s, to the nearest 2 s. The
  rest took up to 38 s, at up to 37 µs a claim against 23 on the median one. 9f18561 took 47 s with half a core for each node, and these had a whole one,
  so the fair comparison is the first run's 40.9 s.
- **Digests then differed for another 42 s.** Three nodes lacked 90 claims that the other 796 held. One's log shows that it had dropped 90 in a
  collection to the horizon that all had, so they were older than that horizon. The next collection, a minute after the load ended, made all equal.
  docs/guarantees.md allows that under a policy. The checker asks for equal digests within 60 s, and was left so. We did not compare the digests from the horizon on.
- The tenth got 268 answers of 429 in all as it came back from the freeze and the cut.

### Ten times the peak

200 nodes, `labcheck -steady -rate 13333 -feeds 16`, with no policy. Every promise was kept, and no call was refused for load or left unanswered.

| Commit | Machines | For | Claims | p99 to counted, ms | Worst node | In the first 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| 3976ed8 | 60 | 60 s | 799,621 | 305 | 576 | 480; worst node 956 |
| 89595a9 | 100 | 120 s | 1,599,915 | 176 | 224 | 287; worst node 330 |

The three runs, their rehearsal and the fault tests beside them took 706 core-hours.

### What the first run found

| Seen | Cause | Then |
| --- | --- | --- |
| The frozen nodes took 20 to 108 s to be ready for good, at 1.1 GB, and the top called 435 peers liars | With a policy, a comparison is dear before it finds anything, so hundreds ran at once on a woken node | 04cdbd1. It had not shown on 100 nodes. |
| Every 10 s, machines went from 6% busy to 60%, and the p99 to 500 ms | Each collection went over all the old claims that stay, on all nodes at once | Collections are rarer, cheaper and spread out. |
| Seven nodes rebuilt their index after the power cut | It came in mid-collection | d5ff980 |
| Bursts put 70 ms on the p99 | A wave was as long in a burst | Shorter waves. |

## After the doors for old claims were rebuilt (93d8228)

One run of 800 nodes and 4,000 agents on 50 virtual machines of 7 EPYC cores with IFMA, so 0.44 of a core for each node, where the last run had a whole
one. That was all that we could afford. The load was `labcheck -seed 9001 -feeds 64`, and the policies and steps were as above, with each tenth out for 13 s.
One machine of the tenth stayed cut off for 65 s, which is longer than the lab kept anything. The steps were first tried on 24 nodes on three machines.

**No acknowledged claim was lost, and no answer was wrong. The fifth promise was broken, and 26 nodes were out for up to two minutes after a 13 s cut.**
1,122,344 claims were sent, 1,037,143 held and 57,564 expired. Six 202s went with the wiped machine. `verify` was run on 25 stores that had lost power, and given 24 s:
three finished, and were sound.

| | Aim | Got | |
| --- | --- | --- | --- |
| Steady p99 to counted over 62 s, ms: all nodes | | 227 | |
| The same, worst node | 250 | **278** | Nine of the 64 were over 250. Outside the bursts the worst had 203 to 227. |
| p99 among the rest for 10 s: a tenth killed; frozen; cut off | 600 | 438; 383; 261 | The worst node had 527; 462; **3,074**. |
| Equal digests after a split of 602 s | 20 s, and the promise's 60 | **150 s** | The median node had the final digest at 64 s. |
| Most private memory, MiB | | 523 | 321 in the heal |

The top was among the tenth each time. The cut came while 20 nodes had yet to recover from the freeze, and healthy nodes were already seeing delays of up to 10 s.
The 720 others refused no read through those three faults. The killed were ready within 5 s of their start, and the 384 that lost only power within about 8 s.
Three wiped nodes had not refilled when the split began, and so rightly refused reads until it healed.

### A node that has not collected is searched by everybody

After the cut, 26 nodes on three machines stayed `catching_up` for 60 to 121 s. They used all of their machines' cores, gained few claims, and shunned
honest peers 452 times for a pull that "neither ends nor brings claims". They recovered soon after the policy was loosened for the split.

Our first guess, from the logs, was that their own comparisons were dear, as on 3976ed8. The machines were nearly idle during the split, so we ran a second lab of 400 nodes beside one side.
Two freezes of 13 s did not bring the fault back. One of 32 s did: 40 of 48 nodes were not ready 26 s later. **In their profiles 81% of the time went on other nodes' searches** for what lasts.
Every healthy node finds a laggard stale and pulls from it. The laggard has not collected, so each must search it, and nothing limited how many did.

Since e6d4de8 a node that is behind serves one search at a time. We froze two like machines of 16 nodes together for 32 s, in one lab of 368 under a steady 1,333 claims a second. One had the limit compiled out. One run.

| Nodes ready, s after waking | 8 | 16 | 20 | 32 | 40 |
| --- | --- | --- | --- | --- | --- |
| With the limit | 9 | 14 | 16 | 16 | 16 |
| Without | 0 | 0 | 0 | 0 | 3 |

### The heal

Each node was about 410,000 claims short. The load ended with the split. The lab then held more than its policy's 800,000, so nodes began to collect while they still pulled.

| Seconds after the heal | 3 | 15 | 31 | 47 | 63 | 79 | 99 | 119 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slowest node, thousands of claims | 680 | 776 | 890 | 1,010 | 1,037 | 1,037 | 1,037 | 1,037 | 1,037 |
| Median node | 708 | 888 | 1,054 | 1,071 | 1,037 | 1,037 | 1,037 | 1,037 | 1,037 |
| Nodes at the last horizon, of 799 | 0 | 0 | 1 | 27 | 438 | 598 | 735 | 787 | 799 |
| Ready | 796 | 796 | 796 | 796 | 789 | 794 | 768 | 792 | 799 |

The median machine was fully busy for 47 s. A claim cost 19 to 35 µs for the first 24 s, on the two slowest machines and on a median one alike; later figures
are mixed with collecting. After that the time went on the nodes that had yet to collect. Their machines stayed fully busy while the median one was idle, single collections
took up to a minute, **and 61 nodes refused reads on a quiet lab**, for up to 49 s (three were the wiped ones). Honest peers were shunned 341 times.

We infer that these nodes too were being searched by all that had collected, but took no profile. They were ready at first, so the limit of e6d4de8 would not have held from the start.
**No heal at this size has run on e6d4de8.** Nor did we compare digests from the horizon on, which is all that docs/guarantees.md asks within 60 s; a node that refuses reads fails that too.

9b13445 made the limit hold on ready nodes too. We tried it on one quiet machine of 32 cores: 160 nodes, 3,000 claims a second, a split of 55 s, and a policy that bites only in the heal.
**That lab is too small to show the fault, and it found a crash.**

| | Equal digests, s | Nodes that refused reads |
| --- | --- | --- |
| 93d8228 | 25.4, 20.7, 21.7 | 0 |
| 9b13445 | 22.1; in the other two runs, and a fourth elsewhere, a node panicked | 0 in the run that ended |
| The same, dropping the link if a search is declined in mid-fetch (another machine, busy) | 33.2, 26.1, 19.8 | 0 |

A declined search ended its pull while blocks of that pull were being ingested, and the job then found no pull.

### Ten times the peak

200 nodes, `labcheck -steady -rate 13333 -feeds 16`, with no policy. Neither run is the two minutes on 50 machines that was asked for.

| Machines | For | Claims | p99 to counted, ms | Worst node | 429s | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 50 s | 666,775 | 181 | 210 | 0 | None broken in the calls; not audited |
| 25, beside 400 nodes of the split lab and sharing its client machine | 120 s | 1,598,466 | 1,016 | 2,667 | 79,092 | Kept |

All of this took 125 core-hours.

## Two trees, and expiry by cuts (3409d2f)

Two labs of 800 nodes and 4,000 agents ran side by side, each on 50 virtual machines of 8 EPYC cores with IFMA, so half a core a node, and each with a machine for
`labcheck`. The steps were first tried on six nodes on one machine. Half of each machine's stores were on the disk whose unflushed writes a power loss drops,
since all 16 would not fit there.

The first lab took 1,333 claims a second for 449 s, with bursts, conclusions, retractions and resolves, under `--claims 60000 --at-least 40s --step 10s --grace 20s`.
It had no voids. 68 feeds were timed, drawn at random. Each slow spell lasted 20 to 25 s, and each tenth was out for 13 to 16 s, with the first tree's first root among it.
Then half of the machines lost power and one its disk, one clock was stepped by an hour and one slewed by 2 s, and the machines were restarted one a second.
That was a restart of the same build, and no upgrade.

**Every promise was kept.** 599,747 claims were sent, 493,253 held and 90,088 expired. Fourteen 202s went with the wiped machine. `verify` found all 100 sound of the
stores that it was given, which had lost power. The healthy nodes refused nothing until the power cut.

| Worst other node's p99 to counted, ms | Aim | 3409d2f |
| --- | --- | --- |
| Steady, over 56 s | 250 | 225 |
| The root's machine at 20 IOPS; at 50 Mbit/s | 400 | 242; 251 |
| An inner node's machine at 20 IOPS; at 50 Mbit/s | 400 | **496**; 180 |
| The 10 s after a tenth were killed; frozen; cut off | 600 | 447; **1,313**; **670** |

A burst at four times the rate fell in each of the three spells that missed, and in some that did not. During the restarts the p99 over all nodes was 1.2 s, which counts the feeds of the
nodes that restarted.

### The heal

The second lab was split for 201 s at 4,000 claims a second, under `--claims 500000 --at-least 30s --step 10s --grace 10s`, so that a cut fell due as the sides met. Each node was about 420,000 claims short.

| Seconds after the heal | 3409d2f | 144e2bd |
| --- | --- | --- |
| The last pull ends | 59 | 44 |
| The cut, from the first drop to the last | 62 to 77 | 55 to 61 |
| Equal digests; the aim is 45, and the promise 60 | **78** | **59 to 61** |
| Ready nodes that went `catching_up` | 9 | **342** |

On 3409d2f the checker found the fifth promise broken and no other. One machine took half as much CPU again for a claim as the rest, and set the time. The cut waited a minute for the heal,
and then began just as the claims became equal. The two roots also refused 210 publishes in the split's first 16 s. The run on 144e2bd drew other machines, was sampled every 3 s, and was not audited.

### Ten times the peak

200 nodes on 50 machines took 13,333 claims a second for 120 s, from a cold start: 1,599,297 claims, with every promise kept and no 429. One publish met a closed connection. The p99 to counted was **702 ms**
over all nodes and 1,652 on the worst, against an aim of 500. All of the miss was in the first 20 s. After them each 10 s had 144 to 175 ms, and 171 to 421 on the worst node.

## The same again (d5bfaaa)

The three runs were repeated on other machines, with other seeds. **All three kept every promise, and most of the aims for delay were missed.**

| | Aim | 3409d2f | d5bfaaa |
| --- | --- | --- | --- |
| Worst other node's p99 to counted, ms: steady | 250 | 225 | 233 |
| The root's machine at 20 IOPS; at 50 Mbit/s | 400 | 242; 251 | 348; **1,025** |
| An inner node's machine at 20 IOPS; at 50 Mbit/s | 400 | **496**; 180 | **741**; 372 |
| The 10 s after a tenth were killed; frozen; cut off | 600 | 447; **1,313**; **670** | 531; **1,675**; 254 |
| Publishes that healthy nodes refused or left unanswered, before the power cut | 0 | 0 | **1,109** |
| Equal digests after a split of 840,000 claims, s | 45 | **78** | **57** |
| Ten times the peak: p99 over all nodes; on the worst | 500 | **702**; 1,652 | **550**; 831 |
| The same, 429s | 0 | 0 | **8** |

With one run of each, on different machines, we cannot say whether the code or the machines made the second slower. The spells between its faults were slower too.

- In the first lab 597,058 claims were sent, 489,812 held and 89,745 expired. Ten 202s went with the wiped machine. `verify` found sound all 200 stores that were on the disks which lost their unflushed writes.
- All but two of the refusals were 429s within five seconds, about 20 s after the killed tenth had restarted and a few seconds before a cut. We infer that all nodes were marking at once, and took no profile.
- In the heal, the last pull ended at 46 s, and some nodes then lacked a few dozen claims for ten seconds more. **The cut came after the nodes had agreed**, and digests differed again from about 59 s to 68 s. So the 57 s holds only
  between the two. 44 nodes were `catching_up` for a moment; the load had ended, so no read met that.
- At ten times the peak, the miss and the 429s were again all in the first 20 s. After them each 10 s had 141 to 159 ms, and at most 205 on the worst node.

Beside them, on machines of 8 cores, the rolling upgrade of 24 nodes passed with a worst p99 of 291 ms. On 100 nodes a dead, a frozen, a refilling node, a slow disk and a slow process were each named within 10 s, and **a slow link was not**.
After a fix (a56bce4) two runs of three passed, naming the link after 6.3 and 9.8 s. The third failed earlier, because one node called a healthy one `catching_up`; we did not look into it.

Both rounds and the heal between them took about 410 core-hours.

## A run whose record was lost (3a1cca5)

The two labs of 800 nodes were started again as above, the first on the rolling test's build without `resolve`. The machines ran on unattended until their
allowance was spent, and went with the histories and the logs. **So there is no verdict on any promise, no delay and no time for the heal**, and ten times the peak
was not run. It cost about 350 core-hours. What follows is from `labcheck`'s progress lines for the first two minutes.

The first lab was upgraded under 1,333 claims a second with bursts and a policy, one machine of 16 nodes each second. The roll did not wait for a node to be ready, as
docs/operations.md does. **For a moment no node was ready.**

| Seconds into the roll, which took about 50 | Ready | Catching up | Silent | Claims on the ready nodes |
| --- | --- | --- | --- | --- |
| 1 | 784 | 0 | 16 | 23,145 to 23,387 |
| 12 | 712 | 72 | 16 | 28,841 to 31,434 |
| 23 | 584 | 184 | 32 | 31,272 to 36,510 |
| 33 | 290 | 469 | 41 | 31,481 to 40,876 |
| 43 | 9 | 743 | 48 | 32,435 to 39,216 |
| 53 | **0** | 800 | 0 | |
| 63 | 791 | 9 | 0 | 75,928 to 76,805 |
| 73 | 800 | 0 | 0 | 85,383 to 85,591 |

The ready nodes' claims grew far more slowly than the load, so spreading seems to have stalled too. We do not know the cause, nor whether the earlier rolls at this pace
did the same: their states were not noted here. [A likely cause](../design/an-upgrade-that-outran-its-records.md) was found later. `upgrade finalize` then passed, and all 800 were at level 2 and connected to all.

In the first 111 s of the second lab's even split, at 4,000 claims a second, all 800 nodes were ready at each of eleven samples.

Next time, copy the results off as they come, and have the machines end with the run.

## What these runs cannot say

The slow link ran with very large packets, so 1% loss hit few bytes. [lossy-links.md](../design/lossy-links.md) has a measurement made for that.

On a4fda62 only ten of a machine's stores were on the disk whose unflushed writes a power loss drops, and later six. For the others
it was a kill.

Each figure is from one run. The workload pins three quarters of its claims, and a step of 10 s is 360 times as frequent as the default.

## Wrong guesses

- That 16 nodes would show what a heal does. They have one inner level, and no node with many children far ahead of it.
- That machines would be there when wanted. After the rehearsal none could be had for over an hour, so the large run came last,
  with time for one fix. It should have followed the rehearsal at once.
- That the aim would be met once the stalls were gone. It also takes enough cores, and the slowest machine's are the ones that count.
- That a run just short of the heal's aim would meet it with better-spread feeds. The next one drew slower machines, and took twice as long.
- That the long fault test on 16 nodes vouches for a change to old claims' pulls. It passed, and what failed on 800 was a cost that grows with the number of peers.

Topic: Reviews and whole-lab checks
