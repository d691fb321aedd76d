# 4613. An imported block brings its expired parent back

Found by a model that tested from outside, before any release had it. An expired relay was imported alone, and a node that returned then spread its parent.

**Cause.** Each cut spared all the old parents that any pool lacked, even one that an earlier cut had dropped.

**Fix.** A missing parent from before the last horizon is awaited only if the last cut spared it.

**Test.** `TestAParentThatTheLastCutLetGoIsNotAwaited`.

Topic: Expiry
