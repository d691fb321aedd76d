# 12104, 13401. A direct leak hides an unrelated cycle

A model testing real processes found it. LeakSanitizer lists a leaked cycle only as indirect leaks. In a log that also had any direct leak, the import left the cycle out with no word, so its second witness was not counted.

**Cause.** Every indirect leak was taken to follow from the direct ones of its list.

**Fix.** Each that is left out is named in a warning, once in a log.

**A failed attempt (13401).** We first imported one that shared only the program's entry with the direct ones. A model then showed two different leaks in a fuzz target, each of which held a name from one helper. That name counted 2, so the rule is gone.

**Cost.** The log does not say what points to what. So a cycle beside a direct leak is still not counted.

**Test.** `TestAnIndirectLeakIsImportedOrNamed`.

Topic: Importing
