# 3555. Importing again brings back a retracted resolve

Found by a model that tested from outside. Importing an unchanged file again brings back a resolve that its agent has retracted, and closes a live
bug.

**Steps:** import a file of JSON Lines with one resolve. The fix did not work, so retract that resolve. Import the same file again.

**Right:** the line is skipped as withdrawn, as an observation's is, and the bug stays open.

**Promise:** "Importing again brings back nothing that you retracted or the authority voided." (docs/import.md) "A line with no run or at stays
withdrawn when its unchanged file is imported again." (CHANGELOG.md)

**Cause:** keyer.key in internal/tools/importer/keys.go gives a key only to observations and derivations, and a resolve can have none. So each import
dates the line anew, and it is another resolve.

**Fix.** [Each line of an unchanged file is the same request](../design/an-unchanged-file-is-one-request.md) at every import.

**Test.** `TestASecondImportBringsBackNothingThatWasRetracted` and `TestASecondImportOfAnUnchangedFileChangesNoCount`.

## A file that is dated ahead (3555b)

A resolve was looked for among the claims since its file's date, so one from the future was new at each import. [Each claim records its place in its file](../design/an-unchanged-file-is-one-request.md#recording-the-place) now, and that needs no clock (`TestAFileIsKnownWhateverItsDate`).

Topic: Importing
