# 4693. An upgrade stops a running follower

Found by a model that tried to break this release's fixes. Its last claims were a backdated import that had since expired.

**Cause.** The new counting rules and the search both change the index, so the upgrade rebuilds it. That is the trigger of [3564](3564-follower-stops-when-its-last-claim-expires.md).

**Fix:** that of 3564, which needs nothing new in the id.

**Test:** `TestAFeedOutlastsTheExpiryOfItsPlaceAndARebuild`. The first case holds.

Topic: Watches and the pager
