# 12119, 13404. A use after free whose log ends before the free

A model testing real processes found it. Two logs of different bugs each ended after their first stack. They were imported with no warning and with no "freed in", so they confirmed each other.

**Cause.** Only the faulting stack was checked for a cut, though the name also takes the freeing one.

**Fix.** A use after free or a double free that has neither its summary nor enough of its freeing stack is cut short. It warns, and a hash of its numbers stands for the code that freed. A leak in which the log ends warns too.

**What followed (13404).** A model found that ThreadSanitizer prints the free as "Previous write". So its different frees met, and a whole log with no summary was taken for a cut one. That stack now names the free.

**Cost.** Two cut logs of one bug no longer meet, and ThreadSanitizer's uses after free may have new subjects. An overflow that is cut before "allocated by" still meets others with its frames.

**Test.** `TestThreadSanitizersPreviousWriteIsTheFree`; `TestALogThatEndsBeforeItSaysWhoFreedMeetsNoOtherRun`.

Topic: Importing
