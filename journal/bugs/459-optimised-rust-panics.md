# 459: Two panics in optimised Rust were one finding

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** Built with `-O` and no debug data, failed unwraps in `header.rs` and `palette.rs` were both `unwrap-failed app::main`.

**Cause.** With a stack, the panic's own file and line were left out. With no debug data, the stack has no files and no inlined functions.

**Fix.** Where the top frame has no file, the panic's place takes that of the file's name.

**Test.** `TestNoReportIsLostOrJoined`, which got one fault for two.

**Cost.** Such a finding starts afresh when its line moves. It never met that of a build with debug data. A panic whose place is in Rust's library still has only its functions.

Topic: Importing
