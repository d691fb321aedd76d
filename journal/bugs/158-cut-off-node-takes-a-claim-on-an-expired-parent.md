# 158. A node that had heard of no drop took a claim on an expired parent

**Superseded** by [expiry waits, and records](../design/expiry-waits-and-records.md): such a claim now reads 410 `parent-expired`.

Found by the model that fixed [154](154-publish-during-a-drop.md).

## How it showed

A wiped node that was cut off answered 202 for a claim whose parent had expired everywhere. The claim then waited until it was purged.

## Cause

A node judged a missing parent by the latest horizon that it had heard of. One that hears nobody took "no news" for "no drop". That holds for the small side of a split too.

## Fix

A node that is not ready goes by the furthest that the horizon can have come, which is its time less the policy's `--at-least`. A missing parent from before that gets 503. Younger ones still make a pending claim, and held ones are cited as ever.
The policy outlasts a wipe, since the records lie outside `data/`.

Refusing every missing parent while a node is not ready, or while its disk is new, needs no policy. But it would end pending publishes in splits and new labs that have none.

## Test and cost

Without the fix, `TestANodeThatIsCutOffFromItsStartPromisesNothingOnAParentThatMayHaveExpired` printed "got 202". A node that is not ready now refuses some claims whose old parents would have come.

## What it cannot know

A node that was cut off before the policy was signed does not know of it. And one that is ready trusts its horizon, though the other half of an even split may have gone further.
The second was fixed as [3523](3523-half-a-lab-takes-a-claim-on-an-expired-parent.md).

The first is still open, and has two histories. The cut-off node sees the same in both: no policy, and a claim whose parent it lacks. If the lab has no policy, 202 is right, and the heal brings the parent.
If it has since signed one and dropped the parent, only a refusal is right. To discard the claim after the heal would lose what was acknowledged, and what a restore of the parent could still complete.

Topic: Expiry
