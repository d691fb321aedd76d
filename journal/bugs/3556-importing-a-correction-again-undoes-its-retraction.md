# 3556. Importing a correction again undoes its retraction

Found by a model that tested from outside. Importing an unchanged file again brings back a retracted observation, if an earlier line of the file is a
retraction.

**Steps:** an agent corrects itself with a file of two lines: a retraction, and a new observation in that finding. Later it retracts the new one too.
Then the same file is imported again.

**Right:** the observation is skipped as withdrawn, as it is if it has a run or the first line is left out. The count stays 0.

**Promise:** "Importing again brings back nothing that you retracted or the authority voided." (docs/import.md) "A line with no run or at stays
withdrawn when its unchanged file is imported again." (CHANGELOG.md)

**Cause:** keyLine in internal/tools/importer/keys.go gives no key to a line that follows a retraction in its finding, and looks up the history only
if it has a run. If the node lacks that retraction's parent, this holds for every later line, in any finding.

**Fix.** [Each line of an unchanged file is the same request](../design/an-unchanged-file-is-one-request.md) at every import.

**Test.** `TestASecondImportBringsBackNothingThatWasRetracted` and `TestASecondImportOfAnUnchangedFileChangesNoCount`.

Topic: Importing
