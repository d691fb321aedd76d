# 908. A late drop's wait was lengthened by the wrong amount

Found by a model that read the fix for [904](904-a-longer-grace-was-lost-on-an-unready-node.md), which caused it.

**How it showed.** A node that dropped after it had heard of a longer grace waited that twice. One that dropped after the grace was shortened gained nothing from `--grace 24h`, and lost the claims of an undo.

**Cause.** A wait is timed by the latest policy's grace, but was lengthened by what that exceeded the grace of the cut's policy.

**Fix.** `data/undo` notes the grace by which the wait was timed. The other one stays, for [870](870-a-longer-grace-deleted-the-undo.md).

**Test.** `TestALongerGraceLengthensOnlyAWaitThatIsUnderWay` now has the two differ, and fails without the fix. Both first cases then held, as did those of 870, 904 and 906.

**Cost.** One more field. A wait from a file that lacks it is not lengthened.

Topic: Expiry
