# 6053. The noted claim that expired passes for lost

Found by a model that tested the fix of [6021](6021-expired-claims-pass-for-lost-after-a-wipe.md) from outside. The steps are the same, but the wiped node's last claim has expired too.

**Not fixed.** The cause, the way out and what is left to try are those of [6052](6052-the-noted-claim-that-was-given-up-stops-exports.md).

**Ended** with the list of stored claims: [an export now says what it vouches for](../design/what-an-export-vouches-for.md).

Topic: Expiry
