# 13402b. Two runs of one null-pointer crash in a shared library beneath cgo become two findings, so the second witness is not counted

A model found this on real processes. It is open. [Its case](../../test/open/13402b-a-null-write-in-a-shared-library-beneath-cgo-never-meets-itself.py) is expected to fail.

A Go program calls a shared C library through cgo. Two agents hit the same write through a null pointer there. Each run has its own address, so they give two findings of count 1.

**Promise:** a real second finding is not dismissed;

**Cause:** Go's report does not say where the library was loaded, so internal/tools/importer/crashlog lets such runs meet only if they touch the same address, and that is not 0.
With CONTROL the C code is linked into the program.

Topic: Importing
