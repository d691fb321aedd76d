# Healing a long split

> Superseded in part by [Sharing out a heal by turns](healing-by-turns.md).

## The problem

After a 10-minute split each node lacks about 400,000 claims, and some 35,000 wait in the pools for parents from the other
side. 16 nodes took 28 s to agree, against an aim of 20, and 18 s with no tree at all. 800 nodes took 60 and 78 s, against a
promise of 60. [Three repairs](repair-and-readiness.md) had each helped a little, and we could not say why it was still slow.

Each try had cost 13 minutes and gave one number. So we saved the 16 disks from the end of one split, and healed copies of
them, at 1,333 claims a second, with a line for each second and for each pull. A try then cost one minute. The first showed
that a node fetches its 400,000 claims in 8 to 10 s, and that five nodes began only after 4, 9, 10, 12 and 17 s, each as another finished.

## What we tried

One run each, on a machine of 32 vCPUs that was busy with other work, so 2 s either way means nothing. From the row that says so, the
nodes had priority over that work. Accepting a claim and scanning ids also became cheaper along the way (51b6a1d, 6222cb1).

| Step | Commit | Agreed, s | CPU in all, s | What held it back |
| --- | --- | --- | --- | --- |
| Nudge, then compare | fffca9b | 30 | 396 | Nodes that waited for another to finish |
| Offer a backlog by id | b907f1a | 23, 29, 28 | 416-472 | After its own pull, each node compared with ten others, a second each |
| No pull for a gap that the tree will fill; 256,000 offers kept, and sifted as they double | trial | 22, 21 | 337, 341 | The top, at twice a leaf's CPU |
| Longer pages of ids | trial | 23 | 334 | Sifting took a sixth of the top's CPU |
| The same with priority | trial | 21 | 324 | The top served four pulls' worth, and its offers overflowed anyway |
| No sifting; partners dealt by rank | trial | 20 | 300 | The two tops still pulled from each other |
| The partner's pull goes first | bbb49ad | 15 | 252 | 6 s of finding released claims, one child after another |
| **Push released claims in a heal too** | 389e980 | **11** | 229 | Accepting the claims |

120 nodes on the same machine, 80,000 claims short each, agreed in 11 s at 33 µs a claim, with all cores full and no node far behind.

The real test then took 23.7 s and 1.41 times the bytes (22f38ec), at a load average of 90. Its logs showed more than starved
nodes: four had lost their partners and fallen back on the top. We infer that a link had failed at once, being either a dial from
before the heal or one that the partner dropped as it turned to its own. A partner is now tried for 3 s, and in two replays every
node pulled from the one that it was dealt. The real test then took 15.6 s and 1.24 times the bytes (7fe54a3, a quieter machine, with priority).

The simulated test of partners first gave each job up to 150 ms. It failed 2 seeds of 64, with a node serving 4.7 times what it
lacked; in the one that we traced, whole pulls ended before the two trees had joined. We slowed the jobs to 400 ms and kept the
limit. A second reader found that it then passes 64 seeds, and fails without partners. So partners do nothing for a gap that takes
under about 2 s to pull.

## Why these

**Offers.** Comparing costs as much as two sets differ, in either direction. A node that is ahead learns nothing from it, and
the node that is behind pays. We had limited that with a clock in each nudge, nudges held back, and pulls put off, and we infer that those rules
together made the stalls, which went when they did. An offer costs about 9 bytes, once for each claim and link, and needs none of them. In the simulation a
backdated import crosses 30 nodes with 0.07 bytes compared for each claim and node, against 161.

**Partners.** The first pull of a heal used to go to whoever had answered a sweep. Sweeps dial lower ranks, so it went to the
very nodes that have children. Dealing partners by rank needs no message, since both sides' members are in each wave.

**Pushing what leaves the pool.** Released claims are scattered among the old ones, which is the dearest thing to compare or
to fetch by id. Pushed, they reach a neighbour too early, and wait in its pool until its own pull brings their parents. Chains
of them therefore resolve during the long pull and not after it.

| Not built | Why |
| --- | --- |
| Stream each node's log down the tree, and make no other pull | Each claim would cross each link once, with no comparing at all. But serving costs about 4.5 µs a claim, so a node with ten children would spend more on them than on itself, and send 2 GB. |
| Spread pending claims during the split | Chains would resolve on each node alone. But one agent's 800,000 orphans would then fill every pool. |
| Several pulls at once | Frames would arrive out of order, and go through the pool. |

## Wrong guesses

- That pending chains were deep, and their steps the cost. They are a few steps long; the cost was in finding them.
- That a neighbour which lacks the parents should not be sent a claim. We had added that rule on purpose, and taking it out
  gave the last quarter.
- That offers should never be dropped. During a long pull they are stale, and one comparison afterwards takes milliseconds.
- That we needed a simulation which charges for bytes. We needed a saved state and a log line.

## Where it ended

At a4fda62, on a quiet host and with no priority, the real test took 9.3 s and 1.20 times the bytes (seed 9301), and 10.4 s and 1.32
with no tree (9302). [real-machines.md](../measurements/real-machines.md) has the large lab.

Partners and offers have since gone: see [healing-by-turns.md](healing-by-turns.md).

Topic: Repair and readiness
