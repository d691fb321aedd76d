# 3564. A follower stopped once the last claim that it had printed expired

Found by a model that tested from outside. It had missed none.

Its place was known only by that claim's stamp. A feed's id names its index. After a rebuild, as at an upgrade, the stamp of a held neighbour vouches for it. With no neighbour from the same run of the node, it still stops. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAFeedResumesAfterAClaimThatHasExpiredUnlessItMissedOne` and `TestAFeedOutlastsTheExpiryOfItsPlaceAndARebuild`.

Topic: Watches and the pager
