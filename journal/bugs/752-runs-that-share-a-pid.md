# 752. Runs that share a process id counted once

Found by a model that read the fix for [740](740-part-of-a-log-imported-first.md), which caused it. Three containers each ran a test under ThreadSanitizer as process 1, and appended to one log. The count stayed 1, and a crash after a resolve did not reopen the finding. Such frames have no address, and a halted run prints no last line, so the runs pass for one process.

**Fix.** The fix for 740 was taken out, so the import no longer guesses which reports are of one process.

**Test.** `TestAPartOfALogIsACopyAndAnotherRunIsNot` counted one agent for two such runs before.

**Cost.** 740 is open again.

Topic: Importing
