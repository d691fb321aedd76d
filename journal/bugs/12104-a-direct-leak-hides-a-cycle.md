# 12104. A direct leak hides an unrelated cycle

A model testing real processes found it. LeakSanitizer lists a leaked cycle only as indirect leaks. In a log that also had any direct leak, the import left the cycle out with no word, so its second witness was not counted.

**Cause.** Every indirect leak was taken to follow from the direct ones of its list.

**Fix.** One is imported if no function but the program's entry led both to it and to a direct one. Each other is named in a warning, once in a log.

**Cost.** The log does not say what points to what. So a cycle that shares a caller with a direct leak is still left out, and memory that `main` hangs on a leaked object gets a finding of its own.

**Test.** `TestAnIndirectLeakIsImportedOrNamed`.

Topic: Importing
