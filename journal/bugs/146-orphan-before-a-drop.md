# 146: An orphan that came just before a drop lost its parent

**Found by** a model that read 0.2.0. The pool was read for the parents that must stay, and only later did the writer drop. An orphan that came in between waited for ever.

**Fix.** It came with 0.3.0's rebuilt expiry. The writer tells the prepared drop of each block that it pools (`Compactor.Await`), and the drop asks once more within its own turn of the writer, so there is no moment in between.

**Tests.** `TestNoDropTakesTheHeldParentOfAnOrphan` sends the orphan at each step, the last being just before that turn. `TestAnOrphanThatComesBeforeADropKeepsItsParent` uses real nodes. **Cost:** a look-up for each parent of such an orphan.

Topic: Expiry
