# A thousand nodes on real machines

Two runs tried [these questions](questions-for-a-thousand-nodes.md). **The first lost no 201 and gave no wrong answer, but missed every target for time that it reached. The second gave no verdict.**

| Run | Commit | Machines of 8 cores, besides the client | Cores for each of 1,000 nodes | Least round trip | Core-hours |
| --- | --- | --- | --- | --- | --- |
| First | 4b02af00 | 32 | A quarter | 2 ms | 212 |
| Second | 7af4c554 | 64 | A half | 3 ms | 191 |

The machines were virtual, with AVX-512. Their traffic went through tunnels that used the same cores. Over 10 s, hosts withheld up to 61% of a machine's CPU in the first run, and 72% in the second.
Each figure is from one lab. *Delay* is the p99 from a publish until it is counted, on the worst healthy node. The scripts are in `bench/machines`.

## The first run

| Question | Target | Result | Met |
| --- | --- | --- | --- |
| The peak | 150 ms; none refused | 14.5 s. 885 answers of 429, and 1,207 reads refused. | No |
| The first root's machine has a slow disk; a slow link | 400 ms | 17.4 s, with 6,998 answers of 429; 4.6 s | No |
| Another machine has | 400 ms | 1.5 s; 1.0 s | No |
| A tenth are killed; frozen; cut off | 600 ms | 34.2 s; 1.1 s; 7.9 s. After their return, 28.2, 9.7 and 11.9 s. | No |
| Power fails, and then a zone is wiped | No 201 lost; no wrong answer | None, and 256 stores verified. 3,607 202s went with their disks. Delay reached 9.7 s, with 5,830 answers of 429. | Yes |
| A long split | Equal in 30 s, and for good | 138 s. Expiry then parted the digests until 209 s. | No |
| A fast roll | No read refused by a node that is not restarting | 10,564 refused in the roll, and 8,887 after it. No node was ready for 40 s. | No |
| Ten times the peak | 500 ms | Not reached | |

**The split broke the fifth promise**, which allows 60 s. Every other promise was kept in all five labs. One call of the peak's audit had to be made again.

**The slow and failed machines had an easier test than was planned.** After we saw the peak, we gave their lab a policy under which no cut fell due, and 75 s without faults first. In those 75 s the delay was already 437 ms.

### Causes, as far as the records show

- **The peak.** Its calmest spells of 10 s gave 125 and 149 ms. A burst alone filled 45 to 90% of the cores, and the peak's first two gave 1.7 and 0.8 s. Both cuts coincided with bursts, and then 362 and 770 nodes stopped being ready. Every refusal came in or just after those two spells.
- **Retention is dear on so small a node.** In profiles of 30 nodes of the lab that lost power, it took 23% of the CPU: 10% in marking's groups, and 9% in `Tend`, which is not paced. A marking is paced to a fifth of a core, which is nearly all that such a node has.
- **The slow root** is [bug 2061](../bugs/2061-a-slow-machine-at-the-first-root-slows-a-crowded-lab.md). Why sound nodes fell behind is not known.
- **The kill** came with a burst. Its 34 s was probably one machine whose host withheld CPU. Over all nodes the p99 was 5.2 s, which misses too. The other faults' misses were not looked into.
- **The roll.** Every node rebuilt its index, in 5 to 9 s, and most then caught up for a minute on full cores. That is [bug 2060](../bugs/2060-a-lab-that-all-catches-up-is-slow-to-be-ready.md).
- **The split.** The cores were full for 115 s, which is about 69 µs for each claim that a node lacked, with the tunnels. That is [bug 508](../bugs/508-long-split.md)'s kind.

## The second run

It asked which misses remain with half a core for each node, and answered little of that.

**It has no delays, no counts of refusals and no check of any promise.** `labcheck` gives them only after its audit. To fit three labs into 20 minutes, we ended each on a timer: 6.7, 2.7 and 1.3 minutes after its load. No audit had reported by then, and the histories went with the machines.
That was a mistake. Two labs, each checked to the end, would have told more. The split, the faults and the loss of power were not run.

What remains is the nodes' status every few seconds, their logs and the machines' CPU. No node died, panicked or shunned a peer.

| Question | What the samples show | In the first run |
| --- | --- | --- |
| The peak | All were ready for 50 s. Then up to 15 were catching up, for about a minute. In its busiest 10 s the median machine was 40% busy. | Up to 770; 87% |
| A fast roll | Under a third of the nodes were ready for 28 s, and none for about 10 s. 918 were ready within 4 s of the last start, and all only after the load had ended. The median machine was up to 83% busy. | None for 40 s; 89% |
| Ten times the peak, on 200 nodes with at least two cores each | All were ready for 40 s. Then 1 to 5 were catching up at each sample. Digests were first seen equal 57 s after the load. The median machine was 28 to 51% busy. | Not reached |

The roll was again a machine a second, so nodes restarted at half the first run's rate. `finalize` was put off by 32 s to match.

So more cores ended the peak's lab-wide loss of readiness, but **bug 2060 remains with half a core**. A node that is catching up refuses reads, so the peak and the roll very likely missed their targets again.
In the peak, every node that logged catching up was on one machine: the one whose host withheld the most CPU. At ten times the peak they were on two, among the three from which most was withheld.

Topic: Reviews and whole-lab checks
