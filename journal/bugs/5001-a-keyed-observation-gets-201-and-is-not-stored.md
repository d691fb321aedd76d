# 5001. A keyed observation got 201, and was not stored

Found by a model that tested from outside. An agent retracted a claim, and gave its key to one with a new body. The reply was the old claim. When the retraction was voided, the new sighting was not there to reopen the bug.

**Cause.** A node answered any request with a spent key by the claim that had spent it.

**Fix.** It does so only if the request says the same. Any other is stored, and its key withdraws it.
A request whose key is its run or report still gets the old claim, or a log that has grown would publish again the text that was taken back. So does one that is dated before that claim, which no key would withdraw.

**Test.** `TestNewContentUnderASpentKeyIsStoredAndWithdrawn`.

That first took a request whose key is the old claim's run or report for new content, since their names differ. The Python client's tests caught it. Names that a request leaves out now say nothing (`TestAKeyThatNamesAWithdrawnRunOrReportRepeatsItUnlessItSaysMore`).
With either fix undone at cd7f4c3e, its test failed.

Topic: Counting
