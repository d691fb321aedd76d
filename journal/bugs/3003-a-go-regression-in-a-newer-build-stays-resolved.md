# 3003. A Go regression in a newer build stays resolved

Found by a model that tested from outside. A Go panic that comes back in a build from after its resolve leaves the finding resolved, and the import
says nothing.

**Steps:** a Go service logs a dated line and panics. Ann imports the log with --built-at, and the bug is resolved. A later build panics in the same
place. Ann imports that log, whose bytes differ, with a --built-at that is later than the resolve.

**Right:** the open count is 1, since code from after the resolve cannot be in the old log. Or else the import says that it took the log for the old
one, and names --run. It prints "Published 1 claim: 1 stored", and --json gives "stands": true. Real panics of Go 1.26 gave equal runs in 12 kinds of
16, and so did two real runs of `go test -race`.

**Promise:** "This code is newer than the resolve, so its crashes page again" (docs/tutorial.md). "An observation with `built_at` goes by that time
instead of its `at`." (docs/reference/counting.md). docs/import.md excuses only runs that "print the very same".

**Cause:** crashlog/run.go, run, hashes only the stack, so both logs have one run; counting dates a run by its first report, whatever built_at says;
and cmd/echomem/import.go, publishFiles, prints no word of a claim that changed nothing.

**Fix.** The import records the line numbers in a panic's frames. If those differ from every report of that run in the lab, and the code is no older than the resolve,
it gives the panic a second run. One with the same lines (4734), or with no `--built-at`, is still a copy.
See [dating runs and builds](../design/dating-runs-and-builds.md).

**Test.** `TestScripts/import-rerun`.

Topic: Importing
