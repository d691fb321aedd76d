# 5099. A file's resolve did not close its own sighting

Found by a model that tried to break this release's fixes. That was after a resolve from a fast clock.

**Cause.** A resolve passed observations with an [`after_resolve`](../design/dating-by-what-was-heard.md#runs-and-builds) only if they were stored already.

**Fix.** It passes those of its own batch too.

**Test.** `TestAResolveClosesTheLogsOfItsOwnBatch`.

Topic: Importing
