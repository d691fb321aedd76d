# 11603, 12105. A second Rust panic is dropped in silence

A model testing real processes found it. After any panic, an import left out one whose message ended in ": Any", and any "unsafe precondition(s) violated" that Rust placed in `core/src/panicking.rs`. It exited with 0.

**Cause.** The first passed for the error of a joined thread, and the second for the panic that ends a failed unwinding. Both were judged by shape.

**Fix.** A joined thread is known by `Any { .. }` alone: the releases of Rust that printed a bare `Any` put the message in quotes, so the rule never matched them. A failed unwinding is known by its message or its frame.

**Cost.** None.

**Test.** `TestALaterPanicIsLeftOutOnlyIfItFollowsFromTheFirst`.

Topic: Importing
