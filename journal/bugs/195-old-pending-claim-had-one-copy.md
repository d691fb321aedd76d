# 195. An old pending claim had one copy, and every gauge was 0

Found by two models, which tested the operator's tools and the core.

## How it showed

With a policy and no fault, a claim got 202 `pending` with two copies. Once the horizon had passed it, only its own node had it, and `echomem_one_copy_claims` was 0. One lost disk would have taken it.

## Cause

A second copy goes with the horizon. [174](174-a-drained-claims-second-copy.md) replaced it by a lasting one, but only for claims that were adopted from other nodes.

## Fix

That exception is gone, so a node's own old claims get a lasting copy too. Counting them in the gauge instead would have been true, but would have left the promise about one lost disk broken, and an alert on for good.

## Tests

`TestAnOldPendingClaimOutlivesItsNodesDisk` failed without the fix, and the first case now finds two holders. `TestTheParentOfAClaimThatStaysPendingGoesNowhere` purged its claim on one node, and now purges it on each holder, as the guide says.

## Cost

Under a policy, the copies of a claim with a mistyped parent now stay until they are purged, as they do with no policy.

Seen only by reading: the new copy takes some seconds, in which the gauge is 0. And a holder that is away for so long that the claim is accepted and expires keeps it as pending until it is purged.

Topic: The mesh
