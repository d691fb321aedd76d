# 5401. A foreign event id could fit a gap in the log

Found by a model that ran the tests. The test of 3564's fix failed about one run in sixteen: a feed resumed from another history's id.

**Cause.** The stamp could lie anywhere in the gap, and a segment takes 256 MiB of positions, of the 4 GiB that a stamp can tell apart.

**Fix.** It must lie within one record of the next claim. A foreign id then passes one time in 3,000, if it also has the very number of claims at which the last gap ends.

**Test.** `TestAFeedOutlastsTheExpiryOfItsPlaceAndARebuild`, 100 times.

Topic: The store
