# 12119b. Different overflows with one reader confirm each other, with no warning, if their logs end before they say who allocated the memory

A model found this on real processes. It is open. [Its case](../../test/open/12119b-overflows-that-are-cut-before-the-allocation-confirm-each-other.py) is expected to fail.

Two different overflows have the same reader, and differ in the code that allocated too little, so whole logs give two findings. Each log ends after its first stack, as when its output is capped.
Both are imported with no warning, under one subject. So the two bugs confirm each other.

**Promise:** where the bug is in doubt, different bugs do not confirm each other.

**Cause:** internal/tools/importer/crashlog/name.go:cutShort asks for the freeing stack, and not for the allocating one, though memory.go:history names a crash by that too.
With CONTROL the logs are whole.

Topic: Importing
