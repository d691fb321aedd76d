# 900. Open piped logs used up their agent's reads

**Found by** a model that tested the fix for [842](842-piped-crash-lost-to-a-retraction-dated-ahead.md), which caused it. An agent had 1,000,000 claims and 32 busy pipes, on a loaded machine. Its `explain` took 4.9 s instead of 1 ms. After a retraction from a fast clock, 31 or 32 of 32 new crashes were lost all the same.

**Cause.** Each pipe kept listing its agent's claims since a time. The node walks all of an agent's claims for that, and one agent's lists take turns.

**Fix.** That reader is removed: an import asks nothing while a piped log is open. It has no test of its own. Listing by time alone was not tried.

**Cost.** 842 is open again.

Topic: Importing
