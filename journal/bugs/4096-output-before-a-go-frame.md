# 4096. Output before a Go frame was still published

Found by a model that tried to break the fixes of the holes, before any release had them. That was after a space, in a log with times, or if it held a slash.

**Cause.** The fix of 3609 looked only at logs with no prefix, and cut only one folder.

**Fix.** A call with more words before it than its goroutine's line had refuses the report, or ends a stack that is long enough. A doubtful path keeps only its file.

**Test.** `TestOutputThatRunsIntoALineIsNotPublished`.

Topic: Importing
