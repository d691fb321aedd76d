# 4730. A second import closes the file's own regression

Found by a model that tested from outside. A resolve that only the second import made was dated after the file's later observation, which kept its first date. No release had this.

**Cause and fix.** Part of the fix of [4675](4675-one-new-line-makes-a-file-new.md), which is undone.

**Test.** `TestANewLineKeepsItsPlaceInItsFile`.

Topic: Importing
