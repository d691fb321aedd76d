# 305: A copy of a running node was taken for the node

**Found by** a model's earlier check. A copy of a running node's folder was started elsewhere. Its watermark stood for the name, so peers answered at full `connected` without the first process's claims.

**Fix.** It came with 0.3.0's health reports. Each names its process's place, and while two places run with one key nobody covers that node ([the protocol](../../docs/internals/protocol.md)). A copied folder now also
[counts as an old disk](302-recent-snapshot.md) from its start.

**Test.** `TestACopyOfARunningNodeIsAWarningAndIsNotCovered`, at the same address and at another. The case that showed the bug holds. **Cost:** the lab is one short of full `connected` until one of the two stops.

Topic: The mesh
