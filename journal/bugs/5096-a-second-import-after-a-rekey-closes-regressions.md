# 5096. A second import after a rekey closed regressions

Found by a model that tried to break this release's fixes. It took a fast resolve, a new disk and a new key.

**Cause.** A line was sent again with its old date, and the refilled node could not give it its [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds). Where its id came first, it dated the run.

**Fix.** A line whose claim has one is skipped as `repeated`.

**Test.** `TestWhichLinesOfAKnownFileKeepTheirDates`.

Topic: Importing
