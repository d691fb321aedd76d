# 550: One slow disk made 19 healthy nodes refuse reads

**Found by** a model, in an earlier check. The root's flush took 3 s, and every other node refused reads. At 700 ms half of the lab's publishes were refused. A slow link did the like.

**Cause.** Every claim and watermark passed through one root, and only silence made a node leave it.

**Fix.** [Two trees](../design/two-trees.md) on different halves of the hosts, and an uplink that serves badly is left.

**Tests.** `TestASlowNodeSlowsOnlyItself` in the simulation, of whose 15 cases 7 failed on one tree, and `TestSlowMachines` on real processes. The case that showed the bug now has 6,000 reads of 6,000 answered, and no publish refused.

**Cost.** A new peer protocol, and about an eighth more processor for a claim. In that one run, on a crowded machine, 5,367 of the 6,000 publishes got 202 and not 201. We have not found out how much of that was the slow disk's doing.

Topic: The mesh
