# 132. The gauge stayed 0 when a pending claim's holder was retired

Found by a model that tested the mesh. A holder died and was retired. The claim had one copy, the gauge was 0, and the next lost disk took it. Nothing looked at a holder that had left the roster.

[131](131-pending-claims-second-copy.md) has the fix. The mirror image was wrong too: when the *publisher* died and was retired, nobody answered for its holder's copy. A holder now audits its copies of such claims.

`TestAPendingClaimIsCopiedAgainWhenItsHoldersAreLost` and `TestTheLastCopyOfARetiredNodesPendingClaimIsCopied` printed "not copied again within 10s" without the fix.

Topic: The mesh
