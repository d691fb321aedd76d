# 11204, 11205, 11601 and 13156. The same line gets another run

A model testing real processes found it. A dated line that 0.5.0 had imported reopened its resolved bug (11204), or undid a void (11205), when it was imported again. One line counted three times, with its time spelt `Z`, `+00:00` and `.000Z` (11601).

**Cause.** 0.5.0 gave a line no run, so under a run it is a new claim. That run was a hash of the text of each value.

**Fix.** The run is from parsed times, and ignores `"copy":false` and empty members of evidence. A line that already had that form keeps its run. For a line that is dated or was respelt, the import first lists its finding's claims of those dates. It keeps the run that 0.6.0 gave if any agent has that, and skips a line that the agent has with no run, unless under a revoked key.

**Cost.** One more read for each finding of such lines, in each round of 4,000. On three crowded cores, 30,000 dated lines in as many findings took 6.8 and 7.8 s, against 4.5 and 5.4 s with 0.6.0. In one finding they took about the same. On a refilling node such a file waits, if it is older than the node's start. A line that 0.6.0 imported in one spelling still counts again in another.

**Test.** `TestALineCountsOnceHoweverItIsSaved` and `TestALineThatAnEarlierReleaseImportedAddsNothing`.

**13156.** A model that tested this fix found that one line counted twice if this release imported it, and then 0.6.0, which looks for no other name. Below feature level 6 a line now keeps the run of its spelling, unless its finding has the other. So 11601 ends only at that level. A program of 0.6.0 that imports after it can still count such a line again, and a dry run, which asks no node, prints the new run. `TestALineKeepsTheRunOfItsSpellingUntilTheLevelIsRaised` shows it.

Topic: Importing
