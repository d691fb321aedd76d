# 880. A drain was refused for good after a drop that took nothing

Found by a model that read the fix for [831](831-a-drain-skipped-what-could-be-undone.md), which caused it.

**How it showed.** A lab had dropped claims before. A changed policy's first cut took nothing, and a node that had been down for it refused every drain, long past the grace.

**Cause.** The means to undo is noted before the drop is known to be empty, and only a reclaim ends it. An empty drop asks for none. The guard asked only whether the store had ever dropped a claim.

**Fix.** It asks whether a reclaim is owed, which is the very thing that ends the wait.

**Test.** `TestADropThatTakesNothingKeepsNothingForAnUndo`, which failed without the fix. Both forms of the first case then drained.

**Cost.** None.

Topic: Expiry
