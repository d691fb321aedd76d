# 4676. A link, or a hash in capitals, is new at each import

Found by a model that tested from outside. The importer looked for a link in the wrong finding, and compared a hash as it was typed. So it took an unchanged file for new.

**Fix.** It reads both as the node does.

**Test.** `TestASecondImportKnowsItsFileWhateverTheFirstLines`.

Topic: Importing
