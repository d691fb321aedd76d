# 004. Expired claims come back

Found by the history checker. [expired-claims-that-came-back.md](expired-claims-that-came-back.md) has the late second copies and the claims that were pending again, both mended.
What was left came from [three-starved-seeds.md](three-starved-seeds.md): a node that is behind takes old claims from another that is, and its marking spares what it has not judged.

## How it showed

We had only reasoned about that. A script now shows it: a wiped node refills, is paused as it marks, and then reaches only a node that was down for the cut. It took 50 expired claims, and every node took them back.
The first script showed nothing. Without a pause of over 5 s, the node dropped on the strength of its last pull before the other could reach it.

## Fix

A node's first marking for a cut in force could miss 64 claims, and may now miss none. The 64 were there so that one agent could not keep its node behind for ever. Being strict only once for each cut came later, and does that by itself.

`TestANodeThatIsBehindMarksAgainForWhatTheLabHasDropped` now brings one claim, and not 100. Without the fix it printed "it dropped by the first marking". The cost is one more marking, at most, on a node that is catching up.

## Still open

Claims can come back until the next cut if they arrive during a second marking, during one that began before the cut was in force, or between the last count and the drop. Nothing is lost and no count is wrong, but a feed repeats them.
Judging each arrival would end that, and needs a prepared drop that can grow. The long seeds have not been run again.

A later tester's lists skipped items just after a split of 24 s under a policy, in 3 runs of 3, and its feed showed most of those claims accepted twice. That is probably this bug, and the likeliest way to a case that shows it.
