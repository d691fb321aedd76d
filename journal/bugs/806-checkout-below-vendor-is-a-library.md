# 806. A program checked out below `vendor` was taken for a library

**Found by** a model that tested the clients. Two bugs of a Go program in `vendor/app-1.2` were named by `encoding/json` alone. The fix for [755](755-vendored-build-splits-one-crash.md) caused it.

**Cause.** The path alone made a frame a library's, and a stack of libraries alone was cut at three frames.

**Fix.** A vendored Go file must lie in the folder of its function's package, unless the function is a closure, which inlining renames. A library that has `main`, or whose folder holds other Go or Rust code of the program, is the program.
If a stack still has only libraries, each keeps three frames, since any may be the program. That covers crates and `go install` too.

**Test.** `TestAProgramHasOneNameWhereverItLies`, which fails without the fix. A real crate below `vendor` had the names that it has elsewhere, in its main thread and in another.

**Cost.** Those subjects and runs change. In such a program, a thread without `main` that passes through further libraries may have more frames in its name than a checkout elsewhere gives.

Topic: Importing
