# Live work comes first, and late is not missing

## The problem

0.5.0 has a second stable state. With the cores half idle, the return of some nodes tips the lab into full cores and refused reads, and it stays there until the load stops.
A prototype that logged every pull showed two causes. After a tenth of 200 nodes returned there were 75,360 pulls, which fetched 7.1 million claims where 0.6 million were lacking: lateness made work.
And the lateness began when unpaced backlogs and replays took the cores from the roots. [Earlier attempts](what-keeps-a-heal-going.md) each treated the first cause alone.

The rule that we wanted: when everything is slowed down, no node does more work. `TestALabThatIsSlowedDownDoesNoMoreWork` checks it for pulls. Nothing on the wire has changed.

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

## What is left

- `forty` misses its limits, and a lab that is over 90% busy still collapses. Flow control does not see all lateness: in `cut`, publishes were admitted while delays reached 20 s.
- With jobs that wait over 200 ms, [the rule can still fail](../bugs/8350-slow-jobs-still-make-more-pulls.md). Publishes that time out also start handovers, which are pulls.
- 1,000 empty nodes on ten cores are not ready in 30 s. They now make 8,500 dials, where the prototype counted 130,000. But the last process began to serve only after 21 s, and 995 timed out as they asked for the host's signature tables.
- We did not time a heal on real nodes.

Topic: Repair and readiness
