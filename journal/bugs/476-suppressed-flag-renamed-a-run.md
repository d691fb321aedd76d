# 476: `--suppressed` made one report count twice

**Found by** a model that tested the clients.

**How it showed.** A SARIF file had a run for each of two builds, and one result that only the first suppressed. Ada imported it plainly and Bo with `--suppressed`. The count was 2.

**Cause.** A finding in several runs takes the lowest name among the results that are imported ([430](430-one-report-with-several-runs.md)), and the flag changes which those are.

**Fix.** Runs that suppress the result come last. Taking the lowest of all would have agreed as well, but would have renamed the runs of plain imports.

**Test.** `TestTakingSuppressedResultsRenamesNoRun`. Without the fix the run was `a` with the flag, and `b` without.

**Cost.** None.

Topic: Importing
