# 713. Large backlogs queue for turns on narrow lines

Suspected by the model that found [bug 712](712-small-backlogs-queue-for-turns.md), and shown by the one that fixed it. It is as old as ef5c9b7, at least.

**How it shows.** A hub has 11 branches, each on a line of 1 Mbit/s with a round trip of 200 ms, which reach only the hub. They lack 5,000 claims, which fit through each line in about 30 s.
Some fetch nothing until the others have finished, and the lab agrees after 63 s. With ef5c9b7 it took 62 s. Nothing is lost.

**Cause.** A backlog of over 4,096 claims needs a turn. Turns are counted as if the peer were the bottleneck, so one that is held by a puller on a narrow line keeps others from an idle peer.

A like delay shows now and then with 4,000 claims, where all reach all: one run of nine took 62 s. The branches that start late fill at half the rate of their lines, perhaps from other branches. That has not been traced.

**The idea.** The peer could leave out of its count a turn whose link is held up by the network, but must then tell its own narrow line from the puller's.

**Fixed.** A peer that is not itself slow leaves out a turn whose holder takes under a frame a second. A prototype did so after 250 ms; we chose a second so that an ordinary slow store keeps its turn.
On real processes, 6,000 claims agreed in 43 s. `TestLargeBacklogsOfSlowPullersDoNotQueue` takes 41 s, and had not agreed in 60.
A hub whose own line is narrow now grants every turn, and its pullers move to other peers after 2 s. That was not measured.

Topic: The mesh
