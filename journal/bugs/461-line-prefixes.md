# 461: A prefix on each line renamed or refused a report

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** With `[12:00:01]` and no space before each line, a Go panic's subject held the time. With the `#12 3.456 ` of a container's build, a data race was refused as mixed.

**Cause.** A Go function was all that came back to a space. ThreadSanitizer's `Location is ... (a+0x40)` ends as a frame does, so it was frame 12.

**Fix.** A function has only the characters that Go's names can have, and a line that starts a later part of a report is no frame. [458](458-go-panic-after-an-unended-line.md) mends the heading.

**Test.** `TestOtherOutputLeavesAGoPanicAsItIs` and `TestNoReportIsLostOrJoined`.

**Cost.** None. A prefix that ends in a letter or digit, with no space, still runs into a Go function's name.

Topic: Importing
