# 447: A project's own `read` or `recv` merged crashes

**Found by** a model that tested the importers.

**How it showed.** Bugs in two methods, which gcc named `read` and `recv`, were both `main.cc main`.

**Cause.** The C library's names were left out whatever their source.

**Fix.** A name decides only where the frame has no line, as with clang's interceptors, or its file is one that a C library or a sanitizer could have.
A name with parameters is C++, and so the program's.

**Test.** `TestTwoBuildsOfEachLanguage`, on `send`, `recv` and `wrap_free` in `vat.c`, and `read` in `urn.cc`. Without the fix gcc's logs of them all gave `main`.

**Cost.** Those subjects change. Built without `-g`, a C function of the program's called `read` is still left out.

Topic: Importing
