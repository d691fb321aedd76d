# 4671. A correction that is imported after a rekey withdraws itself

Found by a model that tested from outside. A second import sent a file's retraction with its old date, as a retry. Under a new key that is a new claim, which withdrew the file's own observation. No release had this.

**Fix.** A retraction or a resolve that was made before is skipped as `repeated`. An observation is still sent, which under a new key adds a message of the same date.

**Test.** `TestASecondImportKnowsItsFileWhateverTheFirstLines`.

Topic: Importing
