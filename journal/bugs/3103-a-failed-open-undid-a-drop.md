# 3103. A failed open undid a drop

A model that tested from outside found it. One `open` failed with EMFILE as a node started. It took back 50 dropped claims, and forgot its horizon.

**Cause.** Any error but "no such file" from reading `undo` meant that an earlier release had left that file.

**Fix.** The folder is listed, and an error stops the start. Two more places took an error for a *missing* file, and now stop too:
the files of releases before the manifest, which may record a loss, and `arrivals`, which was then written over. EIO from either is damage.

**Test.** `TestNoFailedOpenUndoesADrop` fails each open of a start in turn. For the others, `TestAFileThatCannotBeOpenedIsNotBegunAgain`, and `TestAFileThatCannotBeOpenedIsNotTakenForMissing`, which failed before the fix.

Topic: Expiry
