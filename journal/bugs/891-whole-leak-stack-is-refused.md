# 891. A leak with a whole stack was refused

**Found by** a model that tested the fix for [802](802-system-library-symbols-join-bugs.md), which caused it. A leak in a shared library's constructor, or in its own thread where libc has no debug data, was refused even with the options that the refusal advises.

**Cause.** A whole stack was known by the symbol `start_thread` alone.

**Fix.** It is also known by `_dl_init` or `_start`, or by ending in two frames of libc or the loader.

**What would not work.** One such frame is not enough. In real logs of gcc and clang, the default unwinder breaks off at `pthread_once`, above the program's callers.

**Test.** `TestALeakWhoseStackEndsInALibraryIsRefused` fails without the fix. Of 24 real logs, all 12 with the slow unwinder are imported, under one name for each leak.

**Cost.** None. With the default unwinder these leaks are still refused, and the advice now helps.

Topic: Importing
