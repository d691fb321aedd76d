# 491. A crash from a pipe was dated before its fix

**Found by** a model that read the fix for [466](466-one-folder-imported-at-once.md), which caused it. `fuzz | echomem import earlier.log -` dated the piped crash by the first file. It came after a resolve, and did not reopen its finding.

**Cause.** An import dates its claims by its start, unless they are JSON Lines from a pipe. A log from a pipe can be written later too.

**Fix.** Anything from a pipe is dated as it is read. `TestALogFromAPipeIsDatedAsItIsRead` failed without that, and the tester's case holds. It cost [702](702-piped-reports-imported-at-once.md), whose fix narrows it.

Topic: Clocks
