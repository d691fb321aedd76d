# 6050. A bad sector stopped the whole import

Found by a model that tried to break the fix of [5990](5990-a-refused-first-round-was-dated-anew.md), which bred it. A file could not be read near its end. None of its lines was published, nor any later file.

**Cause.** An error in reading ahead passed for a failure of the node.

**Fix.** Reading ahead just ends there. The import names the error when it gets that far.

**Test.** `TestReadingAheadNeitherStopsAnImportNorDatesIt`.

Topic: The store
