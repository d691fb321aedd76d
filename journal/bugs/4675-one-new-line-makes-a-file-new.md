# 4675. One new line makes an unchanged file new

Found by a model that tested from outside. 3555 and 3556 remained after a refused line, or after a new file in the same command.

**Cause.** Any new line made all later ones in its finding new, in any file.

**Fix.** Only a new retraction does, and only in its own file. A file whose first keyed lines were not made goes by its time of change. A retraction that is refused at each import still has that effect.

**Test.** `TestASecondImportKnowsItsFileWhateverTheFirstLines`.
