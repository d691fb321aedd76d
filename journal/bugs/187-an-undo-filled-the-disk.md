# 187. Undoing a forced drop filled the other disks, which then deleted the rest

Found by a model that read the fix for [178](178-one-full-node-ended-the-labs-grace.md), which caused it.

## How it showed

One full disk made a lab follow a mistaken policy at once. The other disks had 12% free, and kept what they dropped. `retain --all` came within the grace. Of 300,020 claims, 93,220 were left for good in one run, and 143,790 in another.

## Cause

The undo took back the log's room as it went, but every claim needed a second place in the index, whose room was held back with the log's. So the disk filled. The node then left its cut in spite of the error, so nothing tried again.
And "a full disk ends the wait" let the reclaim delete what had not yet been taken back, though no policy wanted that.

## Fix

- The index gives back its room as the undo begins. So the claims fit where they fitted before.
- The store deletes nothing that can be undone unless the node says that the latest policy still drops it. After a start it assumes not, until the node has heard what it missed. It asks again before each file.
- An undo that fails keeps its cut, and is tried again.

The first alone would not do for a disk that another program fills. A node with no room can be freed by a policy as tight as the first.

At first the index shrank at the drop. A model that read the fix showed that this loses claims: shrinking needs room for a moment, a disk with 3% free filled, and that ended the grace. During an undo a full disk deletes nothing.
`TestADropThatCanBeUndoneWritesNothingUntilThen` fails on that first form.

## Tests

Without the fix, `TestFullDisksKeepWhatALooserPolicyWantsBack` printed "not whole again after 1m0s", with 20 of 120 claims. `TestAnUndoThatFillsTheDiskDeletesNothing` covers a restart.
The first case now ends with 300,020 on each node, also with two nodes that missed both `retain --all` and a later policy.

`TestAnUndoThatLacksRoomWaitsForIt` has a node miss both on a full disk, `TestAReclaimStopsOnceItsClaimsAreWantedBack` a reclaim that is under way, and `TestARetreatThatFailsIsTriedAgainUntilAPolicyIsAsTight` the retries.

## What we weighed

Forgetting the list of dropped records and rebuilding the index would copy nothing. But all nodes would answer 503 meanwhile, and the claims would return below the positions that feeds and peers already hold. We did not build it.

## What remains

A node that waited for room called itself ready. That was fixed as [780](780-a-node-that-waited-to-undo-answered.md).

- A policy that is looser than the first does not free such a node, since hidden claims cannot be judged.
- A node that is cut off from the undo still reclaims when its disk fills or its grace ends. An undo does not take back a claim whose parent that node has already deleted.

## Cost

A node that has no room to undo takes no claims until it is given some. After a restart, a full node with a drop that can be undone waits to be ready, or for some seconds, before it frees its log. No format or protocol changed.

Topic: Expiry
