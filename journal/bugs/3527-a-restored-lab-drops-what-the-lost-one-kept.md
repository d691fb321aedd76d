# 3527. A restored lab drops what the lost one kept

Found by a model that tested from outside. Ten confirmed findings went at the first cut after a restore. This is what [1960](1960-returned-claims-move-the-far-horizon.md) left.

**Cause.** As in 3501.

**Fix.** An old claim counts towards the total only once a cut has judged and kept it. So the far horizon moves a round later, which costs up to twice the markings.

**Test.** `TestClaimsThatACutDropsTakeNoRoomInTheTotal` and `TestTheFarHorizonLeavesRoomForWhatTheLastCutKept`.

Topic: Backups and exports
