# 745. Rust's stack overflow was skipped in silence

**Found by** a model that tested the clients. A log had a panic and then the overflow that killed the process. The import published the first and said nothing of the second.

**Cause.** Rust prints no panic for an overflow or a failed allocation, and no heading matched.

**Fix.** A warning names the line, as for a runtime error of Go with no stack. It is no refusal, since libFuzzer or a sanitizer may report the same abort next, with a stack.

**Test.** `TestRustsAbortsAreNotSkippedInSilence`, which fails without the fix.

**Cost.** None.

**What is left.** Rust gives no place for an overflow, so it cannot be named.

Topic: Importing
