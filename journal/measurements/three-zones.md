# A thousand nodes in three zones

Two labs tried [these questions](questions-for-three-zones.md). **No 201 was lost and no answer was wrong, but every aim for time or refusals was missed, and one lab took too long to agree.**

The code was 319ea073 merged with fbf0b19b, which adds the mesh's flow control and its trees for zones (e6c80eac). That merge was not kept.
Each lab had 1,000 nodes on 32 virtual machines of 8 cores (AMD EPYC, AVX-512), and took the full rate with its policy. The zones had no added delay, and a round trip took 2 to 5 ms.
Traffic went through tunnels on the same cores. In the peak, hosts withheld 15% of the mean machine's CPU, and 52% of the worst one's.
**Each figure is from one run.** All of it took 89 core-hours, of which 18 were wasted by a wrong path in a script.

*Delay* is the p99 from a publish until it is counted, on the worst followed node: of 64 in the first lab, and of 16 in the second.

| Question | Aim | Result | Met |
| --- | --- | --- | --- |
| The peak, for 110 s, with a cut in a burst | 250 ms; none refused | 63.5 s. 21,646 answers of 429 beside 129,547 of 201, and 1,212 reads refused on 425 nodes. The best 10 s gave 899 ms. | No |
| Its cost for a claim, on a node | | About 90 µs, with bursts, a cut and `labcheck`'s reads | |
| Its bytes that cross zones | | 0.7 of the 120 GB that nodes sent in 105 s, or 0.6% | |
| A tenth killed for 12 s, with the first root | 1 s; no read refused on a sound node | 55.6 s, and 109 reads on 42 nodes. In the 28 s after their return, which had a burst, 45.4 s and 892 on 524. | No |
| A rolling restart, a machine a second | 1 s; no read refused on a sound node | 13.6 s, and 643 reads on 359 nodes; then 72 on 28. At the worst 449 nodes were ready, and all were 25 s after the last start. | No |
| Every machine loses power; then a zone of 312 nodes is wiped | No 201 lost; no wrong answer | None, and no 202 either. 957 nodes were ready about 20 s after the power returned. | Yes |
| A split into halves, of 60 s and not ten minutes | Agreement in 60 s | Over 102 s, when the audit stopped waiting. All were ready after 139 s. The wiped zone had not refilled when it began. | No |
| The first root's disk or link slowed | 1 s; no read refused | Not run | |

Both histories were checked to their ends. **The first lab kept every promise**, and agreed 30 s after its load. **The second broke the fifth**, which allows 60 s, and kept the other ten. 48 calls of its audit had to be made again.
The plan was to cut the power of half of the machines. All lost it, since that took one step. No store was put through `verify`.

## Causes, as far as the records show

- **One starved machine made the worst delays.** Its host withheld 52% of its cores. The first burst, of 3 s, left it 10,000 claims behind, the second 16,000, and it caught up only at 70 s.
  Later bursts put it back. At the kill it was 17,000 behind, so **the kill's figures are the peak's backlog**. The median claim counted in 73 ms while the tenth were dead.
- **A cut in a burst still takes half of the lab out.** The burst was from 76 to 82 s, and nodes finished the cut at 90 s (90% by 97). At 84 s, 547 nodes on the other machines were not ready, and the median machine was 93% busy.
  That cut dropped 22 to 25 claims. In profiles of 64 leaves from 50 to 100 s, **retention took 30% of the CPU**, and signatures 6%. Most of it was marking: `Marking.Follow` had 19%. Over all the profiles of that lab, two thirds of `Follow` was `workGroups`, which works out joined groups again; the checker's load makes one claim in fifty a link.
- **The next cut was worse.** It dropped about 11,330 claims, which took a typical node 26 s and the slowest 83. Before that the median machine was 87 to 97% busy from 139 to 166 s, though the burst ended at 145, and once only 143 nodes were ready. That was probably its marking, but we have no profile of it.
- **Publishes gave way, but reads were not spared.** Bursts got thousands of 429s, and nodes still fell under the 45% that a read needs. Bursts before any cut cost up to 36 nodes on the other machines their readiness.
- **Against [the last run](where-the-time-goes.md)**, which had no policy, a claim cost about 90 µs and not 42, but that one was steady. In bursts, nodes took 63% of the cores, against 58. No lab ran the older code, so this does not show what the mesh's change did by itself.
- **The roll began before the lab had recovered from a burst.** The 8 s before it already gave 16.6 s. Nodes that had not restarted fell under 45% too. We did not find how much of that the restarts caused.
- **One machine held up the heal.** About 30 s after it, 966 nodes were ready with one digest. The rest were nearly all on a wiped machine whose host withheld 34 to 41% of its cores. Its 31 nodes refilled at about 1,100 claims a second each, with the machine 3% idle.
- **No node was ready during the split**, though each half had about 500 and most wiped nodes had refilled within 30 s. Such a node counts for nothing until it has caught up, and the nodes that we looked at covered 315 of the 450 that a read needs. 13,012 reads were refused.
  After the heal, the least that a ready node covered stayed near 656 until that last machine had refilled, though the other 281 wiped nodes had been ready for about 100 s.
  So one slow refill seems to keep a whole zone from counting, and 32 nodes besides. We did not look for the rule.

## Where the time goes

This is the first lab. A pair is the typical claim and the slowest 1%. The limits are counted as [before](where-the-time-goes.md#how-the-limit-was-counted), and the signature's was not measured again.

| | Limit | Between bursts | In bursts |
| --- | --- | --- | --- |
| **Time, ms** | | | |
| A claim's 201, in the first 170 s | 6 | 19; 981 | 86; 1,347 |
| **In the last 40 s, with a feed on every node and a cut under way** | | | |
| Counted on the first node | 2 | 23; 1,083 | 64; 1,088 |
| On half of the nodes | 3 | **279**; 4,276 | 1,986; 8,133 |
| On 90% | 3 | 2,265; 8,547 | 7,157; 13,528 |
| On the last | 3 | **32,337**; 48,769 | 20,774; 49,848 |
| The long tail, from 90% to the last | 0 | 29,873; 47,074 | 17,702; 47,716 |
| **The mean machine's cores, in the peak** | | **88 s at 935 publishes a second** | **17 s at 4,372** |
| Running nodes | 1.5%; 6.8% | 40% | 63% |
| The kernel's other work, tunnels and the probe | | 6% | 10% |
| Withheld by the host; on the worst machine | | 16%; 53% | 11%; 48% |
| Idle, with a thread waiting for the disk | | 1% | 1% |
| Idle, waiting for claims | | 38% | 15% |
| Threads waiting for a core, on each machine | | 15 | **33** |
| Sent to other machines, MB/s | | 26 | 60 |
| Written, MB/s; flushes a second | | 25; 227 | 46; 422 |
| **One node, ms in each second: running; waiting for a core** | | | |
| The median leaf | | 82; 307 | 136; 812 |
| The median inner node | | 106; 413 | 164; 1,016 |
| The first root | | 331; 809 | 419; 2,538 |

| A profile of 64 leaves, from 50 to 100 s | Share |
| --- | --- |
| Retention | **30%** |
| Index and counts | 17% |
| Go's collector and scheduler | 14% |
| The protocol | 13% |
| Writes, flushes and the rest of the store | 10% |
| Sockets, TLS and packing | 7% |
| Signatures | 6% |
| The API | 3% |

**The last were on full machines.** Three held the last node for 98% of the 2,681 timed claims. Two had lost 37 and 34% of their cores to their hosts. The third lost only 5%, but its nodes took 81% of its cores, and we do not know why they needed more.

**The feeds make the spread look worse than it is.** With them and the cut, nodes took 71% of the cores. About 960 nodes showed each timed claim. A feed can lag its node: some showed a claim after 49 s, when no node was more than about 16,000 claims behind.

## What this chooses

1. **Make a cut cheap, or make it wait for idle cores.** This policy cuts every minute or two, which no real lab would, but each cut is enough to lose reads.
2. **Let a starved machine catch up sooner**, or leave it out of the aim by a stated rule. It alone rules out 250 ms here.
3. **Find why refilled nodes do not count while others still refill.** A lost zone and then a split stop every read.
4. Run the kill in a lab that is calm first, and the split in one that is whole. These two labs could not tell a fault from what came before it.

The probe was [the earlier one](where-the-time-goes.patch). Bytes between zones are from each socket's count, read every 5 s, which found 98% of what the nodes said that they sent.

Topic: Reviews and whole-lab checks
