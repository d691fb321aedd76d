# 4751. A shortened copy of a panic reopened its bug

Found by a model that tried to break this release's fixes. It ended within a line number, or lacked an inlined frame, and counted twice.

**Cause.** Line numbers were compared by their place in the list.

**Fix.** Only lists of one length are compared, and a last number that begins the other is the same. A true rerun that differs only so stays closed, as in [4734](4734-a-go-regression-after-a-line-with-a-weekday-or-an-id-stays-closed.md).

**Test.** `TestAShortenedCopyHasNoOtherSetting`, which failed before.

Topic: Importing
