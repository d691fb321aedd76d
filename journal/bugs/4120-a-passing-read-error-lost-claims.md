# 4120. A passing read error in the log lost claims

A model that tested the first fixes from outside found it. 13 of 60 claims that no peer had were gone for good. The fix of 3306 bred it.

**Cause.** The sector was tried once more, seconds later, and its file was then replaced.

**Fix.** The file stays, and is tried at each start and before each drop. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestWhatNoPeerHadComesBackWhenTheDisksErrorHasPassed`, which failed before the fix.

Topic: The store
