# 780. A node that waited to undo a drop answered without the hidden claims

Found by the model that fixed [187](187-an-undo-filled-the-disk.md), and shown by another.

## How it showed

Three nodes followed a forced drop, and two then filled. After `retain --all` those two stayed `ready` at 2 of 3 connected for as long as we watched, which was 28 s. They gave 404 for an acknowledged claim that was in their own logs.
The third was `ready` for 24 s of that, at 1 of 3.

## Cause

Readiness goes by watermarks, which speak only of the claims that a node shows. The two were at one cut, so each covered the other. An undo that has room answered from a part of its claims in the same way, while it ran.

## Fix

A node that must leave its cut, and has dropped claims in its log, is not ready and tells no watermarks until they are back. Its reason says so. A node that has nothing to take back stays ready.

In the same case the two refused reads at the first look, after 0.5 s. The third refused at the next, after 4.5 s, once its watermarks had run out. Until then it answers as of before the policy, as `synced_at` says.
All had 120 claims 2 s after they were given room.

A peer that still covers 45% of the lab goes on answering, as it does when a node is down, and leaves the waiting nodes out of `connected`.

## Test

`TestNodesThatWaitToUndoRefuseReads`.

## Cost

A node refuses reads while it undoes a drop. No format or protocol changed.

Topic: Expiry
