# 12119. A use after free whose log ends before the free

A model testing real processes found it. Two logs of different bugs each ended after their first stack. They were imported with no warning and with no "freed in", so they confirmed each other.

**Cause.** Only the faulting stack was checked for a cut, though the name also takes the freeing one.

**Fix.** A use after free or a double free that has neither its summary nor enough of its freeing stack is cut short. It warns, and a hash of its numbers stands for the code that freed. A leak in which the log ends warns too.

**Cost.** Two cut logs of one bug no longer meet. An overflow that is cut before "allocated by" still meets others with its frames.

**Test.** `TestALogThatEndsBeforeItSaysWhoFreedMeetsNoOtherRun`.

Topic: Importing
