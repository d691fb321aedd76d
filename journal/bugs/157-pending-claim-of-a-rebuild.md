# 157. An orphan taken during a rebuild never got a second copy

Found by a model that tested the operator's tools, at 8ea00bc. In a healthy lab, the claim stayed on one disk for good, for the reason in [156](156-gauge-after-a-rebuild.md).

A node now acknowledges nothing during a rebuild: see [380](380-publishes-during-a-rebuild.md) for the test and the cost. The reported case can no longer get its acknowledgement.

Topic: The mesh
