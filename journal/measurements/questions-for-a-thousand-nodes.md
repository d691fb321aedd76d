# Questions that only many machines can answer

Written before the run. [The earlier runs](real-machines.md) had 800 nodes in two sites, and came before zones, packing and the paced waves.

## Why one machine is not enough

Every node takes in every claim. At about 30 µs for each, 1,000 nodes need 40 cores for the lab's peak, and a burst is four times that rate. On one machine they also share a
page cache, so no write is lost with the power, and one copy of the signature tables.

## The questions

1,000 nodes and 5,000 agents are to run on 32 machines of eight cores, in three zones, with one more machine for `labcheck`. That is a quarter of a core for each node, where the earlier runs had about a half or more.
Each question gets a fresh lab and its own checked history.

| Question | How | Target | Why it is in doubt |
| --- | --- | --- | --- |
| Does the peak fit, with its bursts? | 120 s, 64 feeds | Worst p99 of 150 ms; none refused | A burst leaves a node 48 µs for each claim. The best so far is 225 ms. |
| Does a slow machine hold up the rest? | The first root's, then another's, at 20 IOPS and at 50 Mbit/s, for 20 s each | 400 ms | Each machine has about seven inner nodes. Three of eight such spells have missed. |
| Does a failed tenth? | Three machines with the first root, killed, frozen and cut off for 12 s each | 600 ms | The last two freezes took 1,313 and 1,675 ms. |
| Is a 201 safe? | Half of the machines lose power. Then a zone is cut off for 12 s, wiped and refilled. | None lost; no wrong answer | No packed log has lost a machine's power. |
| Does a long split heal? | 210 s at 4,000 claims a second, with a cut due as the sides meet; watched for 75 s more | Equal in 30 s, and for good | It took 57 s with twice the cores, and the cut then parted the digests. |
| Can a lab roll fast? | From 1a5a7f9, a machine a second; then `finalize` and `zones require` | No read refused by a node that is not restarting | The last such roll left no node ready, and [its likely cause](../design/an-upgrade-that-outran-its-records.md) was shown only on 60. Each node also rebuilds its index now. |
| Does ten times the peak fit? | 200 nodes, 120 s | 500 ms from the first second | The first 20 s have missed twice. |

The policy is `--claims 60000 --at-least 40s --step 10s --grace 20s`. The split and the tenfold load keep 500,000.

The first run was bound by CPU, so this question was added as a second began, on 64 machines: which misses remain with half a core for each node, as the earlier runs had, on the newest code?

## What had to change to get those figures

| Problem | Option | Outcome |
| --- | --- | --- |
| In a roll every node restarts, and `labcheck` could only leave a node out for a whole run. | Each host notes its restarts. | Not built. The notes would have to reach the client, with their clocks' errors. |
| | Excuse a fixed time after each restart. | Not built. It would hide a node that was ready and then fell behind, which is the fault that we are looking for. |
| | The client polls each node four times a second. | Kept. A node is away from its last answer before a closed port or a new release, until it is first ready. The report gives the longest such time. |
| The audit began a second after the digests were equal. | Go on comparing them (`-stay`). | Kept. |
| Earlier power cuts hit only some of a machine's stores, since no more fitted on the disk that loses writes. | A short lab for that question alone. | Kept. Its 187,000 claims fit 32 times. |

## The rehearsal

Six network namespaces stood for machines, with 18 nodes at 100 claims a second (6 at 1,000 for the last question). They shared two cores of an overloaded machine, so **the delays mean nothing**.
A power cut was only a kill there, and no disk was slowed.

| Question | Runs | Outcome |
| --- | --- | --- |
| The peak | 1 | Every promise kept, and nothing refused. |
| The roll | 2 | Likewise. All 18 restarts were seen, and the longest took 5.7 s. The second run had 5,000 agents. |
| Power, and a zone | 2 | The second kept every promise: 262 202s went with the zone, and no 201. |
| The split | 1 | Every promise kept. Equal after 12.8 s, **and then unequal at one sample, as the cut fell**. |
| Slow machines and the tenth; ten times the peak | 2 each | The second of each, at 40% of the rate, kept every promise. No healthy node refused anything. |

So "stay equal" will be missed for as long as a cut takes to go round. The report says for how long, and the history whether all nodes were ready.

**Three audits failed in one way**, while four labs shared the two cores. A page of 1,000 claims took over 5 s, and got 503. The list ended there, and the checker then
reported thousands of breaches for the claims that it had not seen. On a paid run that would have cost the verdict. `labcheck` now asks again for a smaller page, and says how often it had to.
The tests still allow no retry. No later audit needed one, including that of 118,000 claims from 5,000 agents on two nodes.

A claim took 590 to 660 bytes of disk. So the split needs 17 GiB on each machine.

Topic: Reviews and whole-lab checks
