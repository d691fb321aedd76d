# 458: A Go panic after an unended line was skipped

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** `parsing...panic: runtime error` gave no claim and no word. Nor did a panic with an empty message.

**Cause.** The headings needed a space before them and a message after, and nothing noticed a stack without one.

**Fix.** They need neither, which is safe since they count only once a stack follows. A running goroutine with no heading is refused by its line, unless `runtime/debug` or `runtime/pprof` printed it.

**Test.** `TestOtherOutputLeavesAGoPanicAsItIs` and `TestNoReportIsLostOrJoined`. Without the fix the first got `SEGV`, from the signal's line.

**Cost.** A log in which the program prints `runtime.Stack` itself gives exit code 1. Its other reports are published.

Topic: Importing
