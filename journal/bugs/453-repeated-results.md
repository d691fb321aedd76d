# 453: A repeated `results` member dropped results in silence

**Found by** a model that followed up the first finds in the importers.

**How it showed.** A run with two lists of results published only the last, with exit code 0.

**Cause.** Repeated names are allowed, since tools write them in property bags, and the last list replaced the first.

**Fix.** A second `results` or `runs`, in any letter case, refuses the report and names the line. Joining the lists was weighed. But the likely cause
is two runs that were pasted together, and the first list would then be credited to the second tool.

**Test.** `TestAListThatIsGivenTwiceIsRefused`. Without the fix there was no error.

**Cost.** None.

Topic: Importing
