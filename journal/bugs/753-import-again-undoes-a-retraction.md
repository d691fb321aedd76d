# 753. Importing a whole log again could undo a retraction

Found by a model that read the fix for [740](740-part-of-a-log-imported-first.md), which caused it. One agent imported a part of a log and another the whole, and both retracted. The whole file, imported again, took the count from 0 to 1, since the run that had been left out has no retracted claim.

**Fix.** The fix for 740 was taken out, so no run is left out.

**Test.** `TestAWholeLogStaysWithdrawnThoughItsStartCameFirst` saw a claim published before.

**Cost.** 740 is open again.

Topic: Importing
