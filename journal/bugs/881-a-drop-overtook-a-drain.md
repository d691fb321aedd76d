# 881. A drain that a drop overtook left the undo's claims behind

Found by a model that read the fix for [831](831-a-drain-skipped-what-could-be-undone.md), of which it is the rest.

**How it showed.** A drain was waiting in a split while a full node on the other side dropped. After the heal it exited with 0, and the node was wiped. An undo within the grace left 20 claims of 120.

**Cause.** The guard looked once, before the handover. A peer at a later cut takes no old claim, and still says that it has the log.

**Fix.** The guard looks again after the handover. On a large store that can end before the node's own drop, so a node that is behind the lab's cut counts too, while the policy's grace lasts.

**What was weighed.** Refusing whenever a node is behind a cut needs no clock. But a node whose disk is too damaged to drop could then never be drained.

**Tests.** `TestADrainThatADropOvertakesFails`, which drained without the second look, and `TestANodeThatIsBehindAForcedDropKeepsClaimsForAnUndo`. In the first case the drain was then refused, and all 120 came back, in two runs of two.

**Cost.** Within a policy's grace, a drain waits for its node to follow the lab's cut.

Topic: Expiry
