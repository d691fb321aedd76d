# 802. A system library's symbols passed for the program's

**Found by** a model that tested the clients. Two functions that each leaked a document of libxml2 were findings of count 2, such as `memory-leak xmlNewDoc`. A short buffer given to zlib was `libz < deflate < compress2`, whoever gave it.

**Cause.** A frame was a library's only by its source's path, which a stripped library's frames lack. The rule was also asked in one place alone, which gave 803 to 806.

**Fix.** Each frame now records its library (`internal/sanitizer/library.go`), and names, recursions, sites and the test for a cut stack all go by that. A frame in a shared object with no line is a library's.
The folder does not matter: ThreadSanitizer prints none, and package managers use many. A leak whose stack ends inside a library is refused, with the option that gives its callers. One in the library's own thread is kept.

**What did not work.** The first form counted a library's `die < log_fatal < check_failed` as its three frames, which by reading would have joined the aborts of a project's own library built without `-g`. Helpers on top now never count.

**Test.** `TestASharedLibrarysSymbolsAreNotThePrograms`, `TestALeakWhoseStackEndsInALibraryIsRefused` and `TestALogThatIsCutBeforeALibrarysCallersWarns` fail without the fix.
Real logs of gcc and clang with zlib, OpenSSL and libxml2 gave one name for each bug. A fuzzed library built with `-g` keeps its name, shared or static.

**Cost.** Those subjects and runs change. A bug of the library is a finding for each caller. A project's own library with no `-g` now has callers in its name when it is shared, and not when it is static.

**What was left**. With a library's debug data at hand, AddressSanitizer prints a source in place of the module. That is the very text of a library that is itself being fuzzed, whose callers must not split a bug.
So there its callers' bugs still join, and a machine without the debug data names them otherwise.

**Closed as a limit.** [No log can tell](../design/what-a-log-cannot-say.md), so `--library` says.

Topic: Importing
