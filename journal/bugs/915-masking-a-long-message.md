# 915. Masking a message of 1 MB took 17 s or more

Found by a model. Its report and case were lost, and only the title is known. We found three messages that take 1a5a7f9 30 s or more, and cannot say whether one is the original.

**Cause,** by reading. The fix for 909 copied the rest of the message at each match. Older code searched all of it for each argument.

**Fix.** [Masking is linear](../design/publishing-only-what-is-listed.md), and those take 0.1 s or less. `BenchmarkLongMessage` compares two sizes.

Topic: The API, clients and the page
