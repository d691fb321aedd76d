# 493. A copy of a C++ log can count again

**Found by** a model that read the fix for [449](449-gcc-and-clang-split-a-crash.md), which caused it. A file had two static functions of one name, and a line of it moved. An agent that only imported another's gcc log then made a count of 2. The author's retracted report came back in the same way.

**Cause.** A C++ log's subject now depends on the findings that the node holds, and runs are compared only within a finding. Once a finding of the log's own name exists, the same log goes there.

**It is open.** Its case is in `test/open`, and needs both compilers. No fix has been tried. One is to put a log first in any finding that has its run. Taking out the fix for 449 would end this and [490](490-two-static-functions-under-one-name.md) too.
