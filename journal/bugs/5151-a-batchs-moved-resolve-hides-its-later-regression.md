# 5151. A batch's moved resolve hides its later regression

Found by a model that tested from outside. A bug has a resolve from a fast clock. One batch observes, resolves, and observes with a new run, and the bug stays closed.

**Cause.** The last observation's `after_resolve` is the stored resolve's date, and the batch's own resolve was moved past that. The fix of 5099 moves it after a sighting with a run too.

**Fix.** It follows the last date to which the batch has moved a resolve, unless its code was built before that resolve was asked for.

**Test.** `TestALogFollowsTheMovedResolveOfItsOwnBatch`.
With the fix undone at cd7f4c3e, it failed.

Topic: Counting
