# 10850 and 12004. A peer whose clocks had frozen passed on its old watermarks as new

A model found this on real processes, in 0.5.0 and 0.6.0. A machine stood still with all its clocks. Meanwhile another node gave a 201 and was wiped, and in a split it then reached only the first. It became ready, and gave 404 for its own 201.
With no wipe, nodes that had never frozen claimed the whole lab in a split (12004).

## Cause

The frozen peer took its watermarks for as young as when it froze, and told them so. To the wiped node they showed a majority's logs from after its own start.

## Fix

The only sign of such a freeze is that every other wall clock is now ahead. So on a link whose peer greets it from over a second in its future, a node tells only the watermarks that it has gained since the link opened. That goes by the order of events, which no freeze changes. It holds for each hop and each wake.

An earlier attempt had the node treat that sign as a pause. That worked for one wake only, and a wrong clock then stopped reads through a split. Here no node gives up anything that it knows.

## Cost and what is left

A node whose clock is over a second fast gets only the peer's own watermark from the first heartbeat of a new link, and the others' from the next ones.
The frozen machine's own answers are still as of their `synced_at`, for 4.3 s. A model that tested the rule showed what it misses: a freeze of under 5 s, which the links outlive (13100). A peer whose clock is slower than the freeze was long hides it too.
It also showed a cost: a wiped node with a fast clock stays out if a split begins during its refill (13102).

`TestFrozenPeersAdmitNobodyByTheirOldWatermarks` in the simulation fails without the rule.

Topic: The mesh
