# 457: A Go panic took the kind of the line before it

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** A program logged a panic that it had recovered from, and then died of a nil pointer. The finding was `index-out-of-range` with the nil pointer's stack.

**Cause.** Any heading on the line after another was taken for a panic during a panic.

**Fix.** It is one only if it is indented further, as Go does, or the first says `[recovered]`. The `[signal ...]` line, which had relied on that rule, is now no heading at all.

**Test.** `TestOtherOutputLeavesAGoPanicAsItIs`, which got `index-out-of-range`.

**Cost.** A copy that has lost its indentation names a nested panic by the second heading.

Topic: Importing
