# 4500. Nothing expires after `--assume-ready`

Found by a model that tested from outside, before any release had it. Two nodes of four died, the operator excused them, and the horizon stood still.

**Cause.** The majority that a drop needs counted the excused nodes. And a peer's last watermarks of the dead passed for their return, which ended the excuse at once.

**Fix.** They are left out, until a watermark comes that is later than the excuse. The cost is that `--assume-ready` on the small side of a split lets that side drop.

**Test.** `TestExpiryGoesOnAfterANodeIsAssumedReady`.

Topic: Expiry
