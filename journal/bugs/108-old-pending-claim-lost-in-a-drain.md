# 108. Under a policy, `drain` lost an old pending claim

Found by a model in an earlier check. A node had a pending claim from before the horizon, and a young one that cited it. After a drain and a wipe the old one was gone, and the young one waited for ever.

A handover gave its peers mere copies, and those go with the horizon.

The work on cuts mended it: in a drain the holder *adopts* the node's own pending claims, and keeps them as if they had been published there. The reported case now finds the claim on two other hosts, and all three claims are accepted after the heal. `TestDrainHandsOverAnOldPendingClaim` and `TestADrainedPendingClaimOutlivesCuts` cover it, and the second fails with adoption switched off.

The cost is a flag in the Confirm, and that an adopted claim whose parent never comes stays until it is purged.

Topic: Expiry
