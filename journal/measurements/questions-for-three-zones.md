# Questions for a thousand nodes in three zones

Written before the run. Since [the last runs of this size](where-the-time-goes.md), the mesh has a tree for each zone, and publishes give way before reads. Both were tried only on one machine.

One machine of 32 cores has an eighth of the cores that 1,000 nodes need at a quarter each. It also has one page cache, so it loses no write with the power.
The smallest cluster that can answer is 32 machines of 8 cores. Each lab gets one more for `labcheck`, so that the first's history can be checked while the second runs.

Both labs have 1,000 nodes and 4,000 agents in three zones, and take `labcheck`'s usual load: 1,333 claims a second, with bursts of four times that.
The policy is `--claims 60000 --at-least 40s --step 10s --grace 20s`. Each lab is to be checked to its end.

| Lab | Question | How | Aim | Before |
| --- | --- | --- | --- | --- |
| First | Does the peak fit, with a cut during a burst? What does a claim cost, and how many bytes cross zones? | 110 s | A worst p99 of 250 ms; none refused | 14.5 s; 2,092 refused |
| First | Does a tenth's death hold up the rest? | Three machines, with the first root, killed for 12 s | 1 s; no read refused on a sound node | 34 s in a burst, 2.0 s outside one |
| First | When have half, 90% and all of the nodes counted a claim? | A feed on every node, for the last 40 s | Twice the limit | 100, 158 and 635 ms when steady |
| Second | Does a rolling restart? | A machine a second | 1 s; no read refused on a sound node | No node ready for 40 s, with a rebuild |
| Second | Is a 201 safe? | Half of the machines lose power. Then a zone is wiped and refilled. | None lost; no wrong answer | Met |
| Second | Does a split heal? | As long as time allows, which is under the ten minutes of the aim | Agreement in 60 s | 138 s |

Topic: Reviews and whole-lab checks
