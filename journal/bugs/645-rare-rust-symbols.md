# 645. A clean Rust backtrace was refused as torn

**Found by** a model that read the fix for 250, which caused it. A frame named `delim::<'<'>`, or one with a combining mark, gave "other output has run into a frame".

**Cause.** A symbol must have balanced angle brackets, and only letters and digits outside them. A bracket in quotes was counted, and marks are no letters.

**Fix.** Both are allowed. `TestRareRustSymbolsAreNotTakenForOtherOutput` gets "refused" without it; its first form only counted the faults, and passed either way. It costs nothing.

That model also saw, once each, a frame from an included `gen.in` lose its file, and a method of `impl P for fn(usize) -> u8` get two names in short and full backtraces. Those are [701](701-rust-frames-with-two-names.md).

Topic: Importing
