# 831. A drain left behind the claims that a drop could still undo

Found by a model that tested the operator's tools.

**How it showed.** One full disk of three forced a drop under a mistaken policy. The other two nodes were drained, with exit 0, and wiped. `retain --all` came within the grace, and 10 claims of 20,010 were left.

**Cause.** A handover covers the claims that a node holds. Those that it keeps for an undo are only in its log.

**Fix.** `drain` refuses while the node keeps any, and says to wait or to loosen the policy. They cannot be handed over: a peer at the same cut would accept them again, and so undo the drop.

**What failed.** The first form asked the log whether it had dropped records. The log hears of a drop a moment after the index, and the test drained within that moment. The second caused [880](880-a-drain-was-refused-after-an-empty-drop.md), and missed [881](881-a-drop-overtook-a-drain.md).

**Test.** `TestANodeThatCanUndoADropIsNotDrained`, which without the fix got `drained: true`. The first case then ended with 20,010 claims on each node.

**Cost.** After a full disk has forced a drop, the other nodes cannot be drained for the rest of the grace, 1 h by default. Nor can a node that dropped under a policy which it had heard of less than a grace before, as after it was down. A restart begins that wait again.

Topic: Expiry
