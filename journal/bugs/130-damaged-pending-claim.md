# 130. A damaged pending claim never came back from its holder

Found by a model that tested disk faults. A bit flipped in the pool. The node passed over the record and answered 404 for good, while a peer had the only copy and every gauge was 0.

The audit of [131](131-pending-claims-second-copy.md) cannot mend this: the node no longer knows the id. So a node that has lost something *reclaims*. It asks each other node, once, for the pending claims that were signed on it, and keeps them as its own. That happens whenever its disk is not trusted, being damaged, empty or old, and the node is known to have run before. The names that have yet to answer are in `mesh.state`, since the holder may be away until after the next restart.

Reclaiming at every start would have needed no trigger, but would undo every purge whose copies were still on a peer. The handover after a crash did just that, in the other direction, as `TestARestartDoesNotUndoAPurge` showed ("the purged claim is back"). New nodes do not reclaim either: founding a lab of 800 would cost 640,000 handshakes for nothing.

`TestADamagedPendingClaimComesBackFromItsHolder` printed "never given back" without the fix. `TestAWipedNodeGetsItsPendingClaimsBack` covers a holder that is away.

The cost is two kinds of frame and, after each loss, one short link to every node, which reads its pool once.

Topic: The store
