# 4121. A passing read error in the pool lost pending claims

A model that tested the first fixes from outside found it. 12 of 60 were gone, though their bytes were in a `.unread` file. The fix of 3301 bred it.

**Cause.** The file was set aside at once, and nothing read it again.

**Fix.** It stays in the pool, and is tried again, until the next drop, which [was too soon](4270-a-drop-gave-up-an-unread-pool.md). See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestWhatNoPeerHadComesBackWhenTheDisksErrorHasPassed`, which failed before the fix.

Topic: The store
