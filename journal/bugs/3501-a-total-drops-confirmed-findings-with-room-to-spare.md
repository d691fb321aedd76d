# 3501. A total drops confirmed findings with room to spare

Found by a model that tested from outside. A first `--claims 500 --total 2000` left 500 claims, and none of 100 confirmed findings.

**Cause.** The far horizon was put behind the newest 2,000 claims, counting the lone ones that the same cut dropped.

**Fix.** An old claim counts towards the total only once a cut has judged and kept it. So the far horizon moves a round later, which costs up to twice the markings.

**Test.** `TestClaimsThatACutDropsTakeNoRoomInTheTotal` and `TestTheFarHorizonLeavesRoomForWhatTheLastCutKept`.

Topic: Expiry
