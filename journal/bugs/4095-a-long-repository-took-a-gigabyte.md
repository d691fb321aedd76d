# 4095. A long repository or base took a gigabyte

Found by a model that tried to break the fixes of the holes, before any release had them. The report had under 1 MB.

**Cause.** The fix of [3605](3605-a-small-sarif-report-takes-gigabytes.md) did not charge those two texts.

**Fix.** It does.

**Test.** `TestResultsThatRepeatALongProjectAreRefused`.

Topic: Importing
