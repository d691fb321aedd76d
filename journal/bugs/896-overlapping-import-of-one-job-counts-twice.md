# 896. Overlapping imports of one job count twice after a retraction

**Found by** a model that tested the fix for [808](808-retraction-makes-one-file-count-twice.md), which caused it. All give one `--run`. Ada imports a log. Cy starts an import that reaches another log of the crash late, and meanwhile Bo imports Ada's. When Ada retracts, the count rises to 2.

**Cause.** Cy's claim is dated before Bo's and arrives after it. Bo sees only Ada, and sends the file's run too. Once she has gone, Cy stands on the name and Bo on the file's run.

**No fix was tried.** Bo cannot know of a claim that is not yet made. Only a rule in the nodes that ties two runs together could mend it.

**Why 808 stays.** Both bugs raise a count by one after a retraction. That one needed three imports of one file, one after another. This one needs two files, and an import that falls inside another.

**Fixed** in [version 6 of a block](../design/version-6.md), by one claim that has both the name and the file. `TestWhatCountsInVersion6` has it as "overlapping imports of one job".

Topic: Importing
