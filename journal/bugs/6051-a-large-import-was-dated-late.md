# 6051. A large import was dated late

Found by a model that tried to break the fix of [5990](5990-a-refused-first-round-was-dated-anew.md), which bred it. A file of 600,000 lines was dated 3 to 5 s after its import began, and reopened a bug that was resolved meanwhile.

**Cause.** The import's clock started after the file had been read ahead.

**Fix.** It starts once any wait for a refill or for the file's date is over.

**Test.** `TestReadingAheadNeitherStopsAnImportNorDatesIt`.

Topic: Importing
