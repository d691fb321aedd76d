# 3014. A lone Rust overflow was called no report

Found by a model that tested the unchanged program from outside. It got the same error as a clean log, as did a panic under `go test -json`.

**Cause.** The warnings were dropped if nothing could be imported, and Go's JSON had none.

**Fix.** Such a log has an error of its own, with the warnings.

**Test.** `TestALogWhoseOnlyCrashIsLeftOutSaysSo`.

Topic: Importing
