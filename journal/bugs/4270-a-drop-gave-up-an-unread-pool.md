# 4270. Any drop gave up an unread part of the pool

Found by a model that tried to break the second round of fixes, before any release had them. A read error that passed lost 12 of 60 pending claims, which were seconds old.

**Cause.** The fix of 4121 spared that part only until the next drop, so that no dropped claim could come back from it.

**Fix.** It is spared until it has been read, or the horizon has passed the start at which it was refused. The cost: if the error passes after a drop, an old claim that once waited there can return until the next.

**Test.** `TestWhatNoPeerHadComesBackWhenTheDisksErrorHasPassed` now has such a drop, and failed with it.

Topic: Expiry
