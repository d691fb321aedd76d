# 4614. A stale copy spreads while its node is dead

Found by a model that tested from outside, in the fix for [862](862-old-pending-claim-of-a-node-that-is-down.md). A holder that had slept sent its copy of an expired claim to a sound node, which went from 410 to 202.

**Cause.** It answered for all of an absent node's copies, and only that node could have said which were stale.

**Fix.** It does so only for those from after the horizon. Test: `TestWhatMayHaveExpiredGoesToNoOtherPool`.

Topic: Expiry
