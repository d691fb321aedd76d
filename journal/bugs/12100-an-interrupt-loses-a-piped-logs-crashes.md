# 12100. An interrupt or a restart loses a piped log's crashes

A model testing real processes found it. Ctrl-C on `./fuzz 2>&1 | echomem import -` made the import read to the end, publish nothing and exit with 3. So did a node that was away for 20 s as the pipe ended.

**Cause.** The first signal cancelled the calls to the node, and not the reading. Nothing kept what had been read.

**Fix.** With a pipe, the first signal ends only the reading, 2 s later if the pipe is still open. What the node does not answer is saved as JSON Lines in a temporary file, which the error names. Of a stream of JSON Lines that is only the round in hand. A second signal still ends the process at once.

**Cost.** One more copy of a pipe's bytes. An interrupted import may take as long to end as its publishes do.

**Test.** `TestAnInterruptedImportPublishesWhatItsPipeBrought` and `TestAPipedCrashThatTheNodeDoesNotTakeIsSaved`.

Topic: Importing
