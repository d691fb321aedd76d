# 478: Rust's short and full backtraces split a panic

**Found by** a model that tested the clients.

**How it showed.** One panic of one build with no debug data was `parse < m::main` with `RUST_BACKTRACE=1`, and `m::parse < m::main` with `full`.

**Cause.** A frame's language was guessed from its hash or its file. A short one has neither, so it was taken for C++, and lost its namespace to match gcc.

**Fix.** Every frame of a Rust backtrace is read as Rust's. That also leaves out frames such as `core::ptr::drop_in_place<T>`, which short backtraces had kept.

We then compared both styles for seven panics in seven builds of rustc 1.95, and found one more: in the newer mangling a full backtrace writes `[u8; 2usize]` for `[u8; 2]`. The suffix is dropped.

**Test.** `TestShortAndFullBacktracesGiveOneName`. Without the fix the short one kept `hashbrown::raw::grow`, and gave `parse` for `m::parse`.

**Cost.** Those panics have other subjects than before.

Topic: Importing
