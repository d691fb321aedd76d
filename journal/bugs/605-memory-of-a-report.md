# 605: A report needed twice the stated memory

**Found by** a model that tested the importers.

**How it showed.** A compact report of 147 MiB took 5.9 times its size from a file, and 8.6 through a pipe. The manual says four.

**Cause.** Every result was held decoded, in several hundred bytes. A pipe's buffer grew by doubling. The collector lets garbage double the heap.

**Fix.** Parsing notes only where each result lies, and they are decoded one at a time. A pipe is read in pieces and copied once. The command collects
at 25% growth. Together these give 4.0 and 3.9; they were not measured apart.

**Test.** `TestResultsAreNotHeldDecoded`. Without the fix, parsing 4.1 MB held 11.1 MB more. It covers the first of the three.

**Cost.** More processor time, for a second decoding and more collections. It was not measured.

Topic: Expiry
