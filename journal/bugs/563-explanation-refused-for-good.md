# 563. One agent's claims made another's finding impossible to explain

**Found by** a model that tested the counts. One agent put 100 bodies of 64 KiB on a subject, and 100 more on its other letter cases. Every explanation then got 429, on every node.

**Cause.** Rivals and similar findings were cut at 100 items and never by size, so the reply was larger than any agent's share.

**Fix.** The fix for 351 keeps the strongest as far as a limit and 4 MiB go, which mended this too. We listed the bug as open for a while, because its case held and we had not looked for the reason.

**Test.** `TestRivalsAndSimilarFindingsAreCutBySize`. With the cut by size taken out it printed "got [100 100 false], want [63 63 true]". It costs nothing more.

Topic: The API, clients and the page
