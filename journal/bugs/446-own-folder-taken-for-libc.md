# 446: A project's own folder named `sysdeps` merged crashes

**Found by** a model that tested the importers.

**How it showed.** Two bugs in `sysdeps/linux/` were both `main.c main`.

**Cause.** `sysdeps`, `libio`, `nptl` and `csu` marked a frame as glibc's anywhere in a path. So did `_rtl_` for the sanitizers, and
`library/core/src` for Rust.

**Fix.** glibc's path must have its version, or be relative and have the names that glibc has there, such as `../sysdeps/unix/` or `libio/fileops.c`.
Another file in such a folder is glibc's only if its function is reserved or is one of the C library's. "Relative means glibc" would not do: gcc
prints a project's own folders relative too.

**Test.** `TestTwoBuildsOfEachLanguage` on real logs of `vat.c`, and `TestFrames`. Without the fix `read_maps ../sysdeps/linux/proc.c` was left out.

**Cost.** A static function of glibc in a file that is not listed can appear in a subject. That splits a finding, and joins none.

Topic: Importing
