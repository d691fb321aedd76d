# 422. A failed import said `published: 0`, with 2,000 stored

Found by a model that tested the clients. Four batches go side by side. When one failed, the others were cancelled and all answers thrown away, so the import "stopped at line 1".

Batches that are under way now finish, and every answer is counted and gets its receipt. The error names the first item with no answer, and how many later ones were published. Batches that go in order still stop at the first failure.
The cost is that a failing import may wait for its other batches' retries. A batch whose reply was lost for good may still have been stored.

`TestAFailedImportCountsWhatWasAnswered` got "published 0, with 0 receipts" without the fix.

Topic: Importing
