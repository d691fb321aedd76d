# 4752. A second import makes its resolve anew after expiry

Found by a model that tried to break this release's fixes. The file's lone observation had expired, and the new resolve closed a regression.

**Cause.** A file is known by its observations, since the fix of 4731.

**Fix.** [Each claim records its place in its file](../design/an-unchanged-file-is-one-request.md#recording-the-place), so the resolve is known by itself, and the expired line before it is not made again.

**Test.** `TestAFilesResolveOutlastsItsExpiredLines`.

Topic: Importing
