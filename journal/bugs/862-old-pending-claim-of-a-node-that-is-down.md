# 862. One lost disk took a pending claim whose node was down as the horizon passed

**Found by** a model that read the core, and shown by another on three nodes. A claim got 202 `pending` with two copies. Its node lost its disk, and stayed down until the horizon had passed the claim. All three nodes then gave 410 for it, in two runs of two. When the disk was lost ten seconds after the horizon had passed, two nodes still held it.

**Cause.** A mere copy goes with the horizon, and [195](195-old-pending-claim-had-one-copy.md) had only the claim's own node make a lasting one.

**Fix.** As it settles a cut, a holder keeps the copies that would go, if the signer's node is not in its trees. That takes in a retired node. They stay mere copies, for a later cut to judge.

**What failed.** The first form adopted those copies, so that an audit would make a second lasting one. A model that read it found three new bugs: [910](910-adopting-copies-filled-the-disk.md), [911](911-an-expired-claim-was-pending-for-good.md) and [912](912-an-adopted-copy-brought-expired-claims-back.md).
The second form adopted only a retired node's. Its test, which wanted two holders within a minute, then failed in two runs of six, and took up to 49 s in the others. We guess that it waited for the audit's timer, and found no more.

| Other option | What is against it |
| --- | --- |
| Keep all mere copies | They never leave the pool, even when their claim was purged, or was accepted and expired, while their holder was away. |
| Make the first copy lasting | A purge on the claim's node would no longer do, with any policy or none. |

**Test.** `TestAPendingClaimOutlivesADiskThatIsLostAsTheHorizonPasses` fails without the fix. It asks that a node which returns fetches its claim back, and that some node holds it after a further cut. It no longer asks for two holders, since the fix does not make a second.

**Cost.** Such a copy reads 202 on its holder until a cut finds its node back, even if the claim has been accepted and has expired elsewhere. A retired node's stays until it is purged. A cut reads the pool once more. No format or message has changed.

**What is left.** A holder that was itself down can still discard the last copy: [913](913-a-returning-holder-discards-the-last-copy.md). By reading, a kept copy is on one disk while its node is away, and no cut spares its old parents.
Its parents stay since [3525](3525-an-absent-nodes-pending-claim-loses-its-parent.md).

## One live copy: fixed

A holder's audit now takes in the copies from after the horizon of any node that has given no sign for 10 s, as it did those of a retired one, and begins as soon as one goes away. They stay mere copies, so 912 does not come back,
and those that turn out stale, as in 911, end by [3524](3524-a-holder-that-slept-says-pending-for-good.md). The 10 s keep a restart from spreading a pool.

Test: `TestAHolderCopiesThePendingClaimsOfANodeThatIsAway`, which then loses both first disks.

**Cost.** A node with a pool reads it once more when another goes away. The copies take room in a few more pools, on disks that have [room to spare](4612-an-absent-nodes-copies-fill-a-third-disk.md). A purge while their node is away must reach every holder within a minute.

## One live copy of an old claim: fixed

A holder could not pass on a copy from before the horizon, which may be stale ([4614](4614-a-stale-copy-spreads.md)). But it already asks the claim's node about each such copy at every cut. The answer now lists those that still wait there,
and the holder answers for them if that node goes away. The word is kept in memory, and ends 30 s after the holder last had that node's whole log. So a holder that slept, paused or was cut off passes on nothing.

Tests: `TestAHolderCopiesAnOldClaimThatStillWaitedOnItsNode` and `TestAHolderThatWasAwayGoesByNoEarlierWord`. On five real nodes the claim had two holders 20 s after its node's loss, and one before the fix.

**Cost.** One more optional field in that answer, and 40 bytes of memory for each old copy. If the new holder is lost too while the node is still away, no further copy is made.

Topic: The mesh
