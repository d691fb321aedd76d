# 4300. A clock that stood still dates claims that expire early

Found by a model that read the fix of 3268. A machine that was down for days boots cut off, with the time of its last shutdown or with a new disk and a slow clock. Its lone claims reach the lab at the heal, and expire at the next cut, within `--at-least`.

**Cause.** Nothing on that node is later than its clock, so it cannot tell this from a quick restart.

**Fix.** Each claim [ages by the clock that dated it](../design/aging-by-the-dating-clock.md). A node whose time nobody has vouched for records the dates that it gives.

**Test.** `TestAClaimAgesByTheClockThatDatedIt` and `TestACutSparesWhatASlowClockHasJustDated`.

Topic: Clocks
