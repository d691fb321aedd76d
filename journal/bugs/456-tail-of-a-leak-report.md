# 456: The tail of a leak report counted again

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** Bo imported the last lines of Ada's log, from `Direct leak` on, and both leaks had a count of 2.

**Cause.** A leak's run includes the process id, which only the `ERROR:` line above the list has. A leak without that line was taken, under another run.

**Fix.** It is refused by its line, like any report whose start is missing. A list's summary ends the list, so a later tail cannot borrow its process id.

**What was weighed.** Leaving the process id out of the run would make two true runs copies wherever addresses are not randomised.

**Test.** `TestNoReportIsLostOrJoined`, which got `memory-leak a.c list` for the tail.

**Cost.** Such a tail cannot be imported.

Topic: Importing
