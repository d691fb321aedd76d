# 4362. A start wrote over the first claims of a damaged last frame

A model found it by reading [every place that deletes a file](../design/what-each-deleted-file-rests-on.md). A packed file that had lost its end also lost the whole claims of the frame that was cut.

**Cause.** A start cut the file, or wrote a trailer, after the last sound entry.

**Fix.** The start of a flushed frame stays, and is salvaged.

**Test.** `TestAFileThatIsCutShortKeepsTheWholeClaimsOfItsLastFrame`, which failed before the fix.

Topic: The store
