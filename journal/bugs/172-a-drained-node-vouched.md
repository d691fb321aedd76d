# 172. A drained node was the second copy of new claims

Found by a model that tested the operator's tools, at d75eae1. One node of three was drained, and another was down. The third's agent got 201 for 20 claims, whose second copies were on the drained node. That was retired and thrown away, and one lost disk then took all 20.

Every answer said that its node was leaving, but only a drain listened.

Now an answer from a leaving node counts for nothing, in a publish, a handover, an audit or the confirming of records. A node says so from before its drain looks at what it holds, so whatever it has vouched for is in that drain. The publisher asks it no more, and links to a spare in its place. It still sends a keeper its claims, for the trees. It probes the node each second, since a drain may be given up.

Treating the answer as an ordinary refusal would have been shorter. But a refusing peer is asked again every 48 ms for as long as no other is left, and a drained node may run for days.

Without the fix, `TestADrainedNodeIsNoSecondCopy` printed "the drained node vouched for a claim", and `TestSecondCopiesGoRoundNodesThatAreLeaving` "a leaving node was taken for a second copy".

It costs availability: where every other host is down, drained or being drained, a publish waits out its time and gets 202 `local`. In a lab of two that is so from the drain until the wipe or the retirement. The first publish that meets a leaving node takes one more round trip.

Topic: The mesh
