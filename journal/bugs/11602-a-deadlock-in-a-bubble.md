# 11602, 11618, 13405. Two of Go's crashes get the wrong kind

A model testing real processes found it. Different deadlocks in one test that uses `testing/synctest` confirmed each other. And "fatal error: runtime: out of memory" was a fault called `runtime`.

**Cause.** The first was an ordinary panic to the reader, so only the test's goroutine named it. The kind of the second was cut at its colon.

**Fix.** Both have their kinds, and the deadlock is named by each goroutine. Their runs are unchanged. A naming now has a release, so an import looks for a report under the names of both 0.6.0 and 0.5.0, and says how to join them.

**What followed (13405).** A model found that under `GOTRACEBACK=all` other tests' goroutines got into the name, and split the bug. Only the first goroutine and those in a bubble name it now. Another test's bubble that runs at the same time still does.

**Cost.** These crashes have new subjects. Each report is named once more.

**Test.** `TestADeadlockInABubbleIsNamedByItsGoroutines` and `TestGoRunsOutOfMemoryUnderOneName`, which hold the runs of 0.6.0.

Topic: Importing
