# 12100, 13152 and 13154. An interrupt or a restart loses a piped log's crashes

A model testing real processes found it. Ctrl-C on `./fuzz 2>&1 | echomem import -` made the import read to the end, publish nothing and exit with 3. So did a node that was away for 20 s as the pipe ended.

**Cause.** The first signal cancelled the calls to the node, and not the reading. Nothing kept what had been read.

**Fix.** With a pipe, the first signal ends only the reading, 2 s later if the pipe is still open. What the node does not answer is saved as JSON Lines in a temporary file, which the error names. Of a stream of JSON Lines that is only the round in hand. A second signal still ends the process at once.

**Cost.** One more copy of a pipe's bytes.

**Test.** `TestAnInterruptedImportPublishesWhatItsPipeBrought` and `TestAPipedCrashThatTheNodeDoesNotTakeIsSaved`.

**13152 and 13154.** A model that tested this fix found that the signal then ended nothing: with a frozen node the import ran on for over 70 s, past the time at which a supervisor kills it (13152). Its calls now end 5 s after the signal, and all the rest is saved. `TestAnInterruptedImportSavesWhatAFrozenNodeHasNotTaken` shows it.
A saved request had no date if the node had never told the time (13154). It now has that of its arrival, by this machine's clock. It still reopens a bug that was resolved before the saved file was imported, as any late log without `--built-at` does: from feature level 5 a resolve closes what its node holds, and no date of a sighting changes that.

Topic: Importing
