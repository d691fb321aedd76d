# 175. A wiped node that was assumed ready never got its pending claims back

A model that tested the core suspected this by reading, at d75eae1, and the simulation showed it. Nobody has shown it on real processes.

A node reclaims when its disk is not trusted and it is known to have run before. `--assume-ready` trusts the disk before that is first looked at. So the node's pending claims stayed as mere copies on one peer, with nobody to answer for them.

A node that is assumed ready on a disk that it did not trust now begins a reclaim at once. Without that, `TestAWipedNodeThatIsAssumedReadyGetsItsPendingClaimsBack` printed "not given back within 20s".

It cannot yet know whether it has run before, so a new node that is started so also asks each peer once, for nothing.

Two more leads of that reading are unchecked. An imported pending claim that was signed on another node may not be copied again if its second copy is lost. A rekeying that keeps `data/` may bring back purged pending claims that peers still have.

## An imported pending block had one disk

That lead was true. An import pooled its blocks as mere copies, and the audit leaves a copy to its signer's node, which may never have had it or have lost it.
An import now pools them as the node's own. Test: `TestAnImportedPendingBlockGetsASecondCopy`.

**Cost.** Such a block keeps its old parents from expiring, as one that was published here does, and must be purged on its holder too. The import's answer still does not wait for the copy.

Topic: The mesh
