# 5090. A refused line was skipped as repeated

Found by a model that tried to break this release's fixes. A line was refused for a passing reason. After the horizon had passed, the next import called it `repeated`, and ended with 0.

**Cause.** A line that is not held [keeps its first date](../design/an-unchanged-file-is-one-request.md#recording-the-place), and its 410 was taken to mean that it had expired.

**Fix.** Nothing tells it from one that has, so both are refused by name, with the way to publish them anew. The cost is exit code 1 for a file whose old lines have expired.

**Test.** `TestAFilesResolveOutlastsItsExpiredLines`.

Topic: Importing
