# 154. A publish that met a drop was pending for ever

Found by a model that tested expiry under load, at 8ea00bc.

## How it showed

Agents relayed old observations while the lab dropped them. Some relays got 202 `pending`, for a parent that read 410 on every node.

## Cause

The parents were looked up as each draft was sealed, and the claims were stored later. A drop in between made a held parent a missing one. For a batch that gap is its whole upload.

## Fix

The check has moved into the writer, in whose turn the horizon moves too (`IngestOptions.Horizon`). Sealing no longer looks for parents. A claim is now stored before the drop, which then keeps its parents, or gets 410.

Looking again after the write would have had to take a claim back out of the pool, from which a peer may have had it. A lock from sealing to writing would let a slow upload hold up a drop.

## A node that is behind

The same model suspected, by reading, that a refilling node does the like, since it has no horizon until it has dropped. It did. Such a node cannot tell whether an old parent has expired or is yet to come, so 410 would be a guess too.
It now gives 503 for a missing parent from before the horizon that is in force anywhere. Refusing whenever a node is not ready was simpler, but would have ended pending publishes on the small side of a split.

`TestANodeThatIsBehindPromisesNothingThatRestsOnAnOldMissingParent` and `TestANodeThatIsBehindKnowsTheCutInForce` cover it.

A node that is cut off has not heard of the cut: see [158](158-cut-off-node-takes-a-claim-on-an-expired-parent.md).

## Test and cost

`TestAParentThatExpiresDuringAPublishRefusesIt` drops between the two. Without the fix it printed "citing a claim that has just gone gave pending true".

A claim with all its parents costs nothing more, and one look-up less for each old parent. One that is refused for an expired parent is now charged to its agent's share.

Topic: Expiry
