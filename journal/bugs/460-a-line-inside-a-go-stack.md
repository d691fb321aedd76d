# 460: A line of other output inside a Go stack renamed the crash

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** With one line between a frame's two, the frame was lost. If that line ended in `vault.internal:8200`, the host became the subject's file.

**Cause.** The call was forgotten at any other line, and any `word:number` was a source.

**Fix.** A call waits for its source. That has an offset, or else is a source file's path after no more prefix than the call had. A call's arguments must be as Go prints them. Of two calls in a row, the one after more words is other output; if neither is, the report is refused as mixed.

**What was weighed.** Go's tab before a source would tell it at once, but CI systems and editors change spacing.

**Test.** `TestOtherOutputLeavesAGoPanicAsItIs`, which got `main.main` alone, and `vault.internal`.

**Cost.** None measured.

Topic: Importing
