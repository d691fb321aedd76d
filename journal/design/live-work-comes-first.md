# Live work comes first, and late is not missing

## The problem

0.5.0 has a second stable state. With the cores half idle, the return of some nodes tips the lab into full cores and refused reads, and it stays there until the load stops.
A prototype that logged every pull showed two causes. After a tenth of 200 nodes returned there were 75,360 pulls, which fetched 7.1 million claims where 0.6 million were lacking: lateness made work.
And the lateness began when unpaced backlogs and replays took the cores from the roots. [Earlier attempts](what-keeps-a-heal-going.md) each treated the first cause alone.

The rule that we wanted: when everything is slowed down, no node does more work. `TestALabThatIsSlowedDownDoesNoMoreWork` checks it for pulls. Nothing on the wire has changed.

**The collapse was not yet gone:** see [Publishes give way](publishes-give-way.md). In [the last comparison](#the-finished-build) the finished build collapsed in six runs of six, as 0.5.0 did.

## A. One gate for bulk work

After each piece, bulk work rests 16 times as long as it waited for a core. The wait is the lesser of what `schedstat` says and of the time that the process was off the cores, so neither a slow disk nor the process's own threads count.
It replaces a fixed fifth of a core, which was four times a node's share on a crowded machine, and needless on an idle one.

| The floor | Result |
| --- | --- |
| None (the prototype's) | At 90% busy, restarted nodes did not return. Beside other programs it would only give the cores away. |
| A quarter of the node's share of the machine | At 50% busy `roll`, `tenth` and `forty` met every limit. At 75%, `roll` refused 2,556 reads. Our reading: 1.25% of a core stores fewer claims than the lab publishes. |
| The whole share, for a node that is out of service | `roll` at 75% refused none. But `forty` at 50% refused 0, 27 and 147 reads, with a p99 of 2 to 7 s, much as with no gate. |
| **A quarter, rising to the whole share in 9 s** | Below. |

Other rules changed between those rows too, so they do not isolate the floor.

Two lifts of the gate had to go. The packer ran unpaced while a reclaim was owed, which a slower reclaim made nearly always: it took 46% of all CPU in `cut`. And a drop that waited for an overdue reclaim lifted it on all nodes at once.
A marking is still lifted when the node is behind the lab's cut, overdue or outrun. Serving, comparing, merging and scrubbing do not pass the gate.

## B. Late is not missing

- **What leaves a gap.** The prototype's rule, only over 4,096 claims, sent 4.8 blocks along the trees for each claim when empty nodes filled. So parts of over 64 still count in a heal and on an empty disk, but only a whole backlog renews the heal.
  A neighbour's stale watermark no longer shows a split: the trees must have lacked a quarter of the lab. Without that exception a one-way split received 5.1 blocks for each that it gained.
- **Late claims.** The prototype waited only while a link was level. Once a link had given up, it gave up on every later frame at once, and pulled for as long as the lab was late. In the simulation, with jobs that wait up to 300 ms,
  40 nodes then made about a thousand comparisons in 30 s, against 132 when calm. Waiting while a request is unanswered or the store is behind, and asking for all late claims at once, made that 18. A flat wait of 5 s stopped reads when frames named expired claims.
- **One pull at a time** holds only for those that no link calls for. A root with ten far children would otherwise need seconds to compare with them all.
  A ready peer that dials is still pulled from at once: without that, nodes made a quarter more dials after a heal.
- **Inner nodes decline** only pullers that are catching up. When they declined all, a heal of 16 simulated nodes took 8.8 s in place of 6 on five seeds of eight.
- **Not kept:** having a node that is catching up pass over uplinks that are too. It made 2 to 4 of 100 ragged starts late, and we saw no gain on real nodes. It is in [the patch with a switch for each rule](../paths/a-switch-for-each-rule-against-collapse.patch).

## Results

`bench/yardstick`, on 32 virtual cores, with three labs side by side. 0.5.0 and b036fed9 ran in turn, three times each. Three small rules changed after that.
**The host was noisy:** up to 12% of the time was stolen, so one rate kept the cores 45 to 94% busy. We cut the wait for agreement to 6 s, and for settling to 20 s.

| Scenario | Build | Busy before, % | Reads refused | Worst p99, s | Claims pulled by each untouched node |
| --- | --- | --- | --- | --- | --- |
| `forty`, 200 nodes on 10 cores, 650 a second | 0.5.0 | 88; 56; 63 | 1,779; 1,578; 1,304 | 19; 16; 16 | 8,807; 4,238; 3,506 |
| | now | 91; 72; 51 | 311; 15; 105 | 11; 3.5; 4.0 | 1,450; 118; 1,425 |
| `roll`, the same | 0.5.0 | timed out; 58; 64 | 2,736; 2,535 | 17; 20 | 8,170; 7,541 |
| | now | 94; 70; 60 | 4,925; 179; 0 | 23; 5.7; 0.96 | 12,494; 1,023; 40 |
| `cut`, 100 nodes on 5 cores, 400 a second | 0.5.0 | failed; 45; 48 | 875; 3,235 | 11; 17 | 2,185; 3,219 |
| | now | 65; 56; 45 | 2,546; 30; 0 | 14; 5.8; 3.9 | 2,767; 460; 75 |

An earlier comparison at `--busy 0.5` is of little use, since 0.5.0 settled on a rate of under 90 in two runs of three. In it the build with the whole-share floor refused 3, 0 and 1,800 reads in `roll`, and 3, 0 and 4 in `tenth`.
In the third run 0.5.0 refused none in either, at about 440 a second against our 600.

**Each part alone,** in one run of the first version, with 160 nodes on 8 cores that were half busy:

| | `forty`: reads; 429s; p99 | `tenth`: p99 | `roll`: p99 |
| --- | --- | --- | --- |
| A and B | 0; 0; 0.21 s | 0.09 s | 0.23 s |
| B alone | 0; 437; 3.0 s | 0.40 s | 0.28 s |

We did not run A alone. The prototype's A refused 65 and 4,516 reads in `forty`, in two versions.

## The finished build

0.5.0 (4fc47e43) and 8f388021 ran in turn, three times each, on a machine with 32 virtual EPYC cores that ran nothing else. Under 1% of the time was stolen. The script was the prototype from which `bench/yardstick` was typed, unchanged.
Each run had three labs side by side, each with ten cores and a network namespace. Their clients shared the last two cores, and each was ended after 155 s.

    tenth 200 --busy 0.5 --limit 30 --cores 0-9   --client-cores 30-31
    roll 200  --busy 0.5 --limit 30 --cores 10-19 --client-cores 30-31
    idle 1000            --limit 60 --cores 20-29 --client-cores 30-31

**No run of either build met its limits.** "No" under Settled means not within the 30 s.

| Scenario | Build | Run | Claims a second | Busy before, % | Reads refused | 429s | Worst p99, s | Settled, s | Agreed, s | Pulled by each untouched node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tenth` | 0.5.0 | 1 | 215 | 78 | 3,201 of 10,910 | 2,685 | 21 | 7.2 | 0.03 | 10,091 |
| | | 2 | 858 | 33 | 10,287 of 12,108 | 28,848 | 41 | No | 3.6 | 31,129 |
| | | 3 | timed out | | | | | | | |
| | now | 1 | 576 | 54 | 12,151 of 14,838 | 10,920 | 44 | 20 | 0.1 | 23,133 |
| | | 2 | 750 | 49 | 14,258 of 14,283 | 16,008 | 64 | No | 6.8 | 28,919 |
| | | 3 | 666 | 53 | 8,210 of 12,070 | 8,474 | 32 | No | 8.0 | 26,714 |
| `roll` | 0.5.0 | 1 | 476 | 53 | 1,995 of 3,103 | 905 | 34 | No | 1.5 | 19,297 |
| | | 2 | 604 | 53 | 2,449 of 3,441 | 990 | 39 | No | 7.9 | 19,146 |
| | | 3 | timed out | | | | | | | |
| | now | 1 | 253 | 30 | 1,921 of 4,773 | 194 | 20 | 8.0 | 0.56 | 10,088 |
| | | 2 | 763 | 52 | 2,435 of 4,017 | 1,215 | 41 | No | 1.1 | 19,939 |
| | | 3 | 1,762 | 42 | 3,020 of 3,020 | 6,334 | 87 | No | 29 | 33,723 |

| `idle 1000` | 0.5.0 | now |
| --- | --- | --- |
| All ready within 60 s | no; no; no | no; no; no |
| From the first process that served to the last, s | 56; 40; 27 | 21; 21; 15 |
| Nodes that logged a failure to get the shared signature tables | 264; 115; 999 | 985; 0; 6 |

The first two aims are **both not met**:

1. On 200 nodes at `--busy 0.5`, `roll`, `tenth`, `forty`, `slow` and `split` were to meet their limits in five runs of five. `roll` and `tenth` did in none of three. The other three, 800 nodes, and loads of 0.75 and 0.9 were not run on this build.
2. 1,000 nodes on ten cores were to be ready within 30 s. They were not within 60 s. The ten-minute split was not run.

**What these runs cannot tell.** They are far worse than those above, where earlier builds refused at most 4 reads in `tenth`, and we do not know why. Either a later change did harm, or the set-up did. Some signs point to the set-up:

- The 1,000 nodes filled their ten cores for the first 70 s, which is while the other labs chose their rates and met their faults. All shared a kernel, caches, and the clients' cores.
- The search for a rate did not settle: 215 to 1,762 a second, for 30 to 78% busy. It starts at 1,000 a second, and does not wait for a lab to recover from a rate that was too high.
- Some labs were not calm when the fault began. In `tenth` 1 and `roll` 2 of the new build, `synced_age_before_s` was over 4 s. And its median node spent from 1.9 to 28 µs on a claim, which should hardly vary.

That does not excuse the result: in four runs of six the new build had not settled long after the 1,000 nodes had gone, and it pulled about as much as 0.5.0. So the second stable state is still there.
Next, run one lab alone at a fixed `--rate`, on 0.5.0, b036fed9 and this build.

### The signature tables were a wrong lead

We took the nodes' failure to get the host's tables for a cause of the slow cold start, and thought that each then built its own. It is a symptom, and nothing was changed.

- One node makes the tables for 5,000 keys, in 0.17 s of CPU. With a hundredth of a core that takes 17 s or more, and the others wait 20 s for it.
- A node that gives up builds no copy. It asks again 20 s later, and meanwhile makes a small table for each key that it uses. Taking the shared tables costs it 13 ms.
- In two runs above only 0 and 6 nodes failed to get them, and the lab was still not ready.

In a profile of eight nodes of such a lab, over their first 3 s and with the rest absent, each used 0.24 s of CPU. Dialling took 19%, and reading the lab's records 16%.
Ten cores give each of 1,000 nodes 0.3 s in 30 s, so no one cost is likely to close the gap.

## What is left

- `tenth`, `roll` and `forty` miss their limits, and a lab that is over 90% busy still collapses. Flow control does not see all lateness: in `cut`, publishes were admitted while delays reached 20 s.
- With jobs that wait over 200 ms, [the rule can still fail](../bugs/8350-slow-jobs-still-make-more-pulls.md). Publishes that time out also start handovers, which are pulls.
- 1,000 empty nodes on ten cores are not ready in 30 s. They now make 8,500 dials, where the prototype counted 130,000. But the last process began to serve only after 21 s.
- We did not time a heal on real nodes.

Topic: Repair and readiness
