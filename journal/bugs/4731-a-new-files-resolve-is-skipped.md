# 4731. A new file's resolve is skipped

Found by a model that tested from outside. It matched another file's equal resolve, though a keyed line showed that the file was new. No release had this.

**Cause and fix.** Part of the fix of [4675](4675-one-new-line-makes-a-file-new.md), which is undone.

**Test.** `TestANewLineKeepsItsPlaceInItsFile`.

Topic: Importing
