# Giving up on the wrong peer

## The problem

`TestHeal/tree` failed about once in 27 runs. Its heal then took over 3 s in place of one, and a node received 1.58 times what it lacked, against a limit of 1.5
([tests-that-fail-now-and-then.md](tests-that-fail-now-and-then.md#known-and-left)).

We logged every frame that each node received and the end of every pull, in about 100 runs of the test. All figures here are from eight cores of a shared, busy machine with IFMA.

## The cause

One run failed just so: 3.84 s and 1.59 times. Every node had its backlog after 0.3 s. For the next 3 s, several nodes lacked 50 to 64 claims and gave up one comparison after another, each at a cost of 5 or 6 KB.

A node that had just pulled a backlog gave up any comparison that had cost 4 KiB and found at most 64 claims, since the peer probably lacked that backlog (3ed99a0). But a heal releases claims from pools, and those lie all over
the split's range of ids. They cost as much to find. So the node that was behind spared the peers that were ahead, until the rule's 3 s were over. Live claims cost a keeper two or three times their size, and 3 s of them broke the limit.

The peer's counts say who is behind. A node now gives up only if they show that the peer lacks over 512 of its claims, and so it need not first spend the 4 KiB, which had often been 18.

**A second fault** gave 2.33 times in another run. A node pulled its backlog from a peer of its own side, which had just finished and so was no longer busy. That passed for a short break, whose claims are named on the trees. Its neighbour
asked for all 1,900 while it was pulling them too. A pull's heartbeat now says whether its sender is in a heal, as a tree's always has.

| | Before | After (fb11d0b and later) |
| --- | --- | --- |
| Simulation of the test's lab, 120 seeds, at 50 to 350 µs a block: heals of over 3 s | 5, of 3.5 to 4.6 s | 0; the slowest took 2.6 |
| The test, two labs at a time: failures in this way | 1 of 14 | 0 of 52; 51 took at most 1.24 s and 1.39 times |
| The test, two labs at a time: failures of a lab that was short of CPU | 0 of 14 | 1 of 52, beside a compiler: 2.2 s and 1.53 times |

The real runs left out the audit that follows the heal. So few real runs cannot show a rate of 1 in 27, but each fault has a scenario that fails on the old code.

With the counts, one of two rules that spared a busy peer was no longer needed by its scenario. They had differed by one round, and are now one (9378e65).

## What is left

**A starved lab still fails the test.** With four labs on the eight cores about half failed, before and after, and with nine 37 of 45. The heal then takes 2 to 6 s, and the excess is live claims: the second tree
carries most of their blocks too, and a keeper that lacks the backlog is sent each claim again with its parents. In simulated heals those repeats were up to 700 KB, beside a backlog of 1,050.

| Tried or weighed | Result |
| --- | --- |
| Resting a spared peer for 250 ms, not a second | No change in 120 simulated heals: 1.04 s on average either way |
| Taking any pull for a backlog while the trees lack a quarter of the lab | Not built. It would hold for as long as that many nodes were down. |

## Wrong guesses

- That the second tree's change of uplinks was the cause. The run that we caught had none but the two that join the sides.
- That more labs at once would show the fault sooner. A lab takes 1.6 cores, so they showed only starvation.
- That the simulation did not have it. Our first 60 seeds took at most 1.1 s, since no claim cited one across the split.

Topic: Repair and readiness
