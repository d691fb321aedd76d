# 5091. A copy of a panic counted across a split

Found by a model that tried to break this release's fixes. A job's log was imported with `--run`. Its copy, with `--built-at` on a node that was cut off, counted and reopened the bug.

**Cause.** Since [4632](4632-a-go-regression-stays-closed-if-its-import-misses-the-resolve.md) the copy had a second run, and the original had none to tie it.

**Fix.** An import with `--run` gives that name too, as a report, and so reads its finding. An original with neither flag still has none. It was taken for a copy itself, so its copy is like any unknown log.

**Test.** `TestScripts/import-rerun`.

Topic: Importing
