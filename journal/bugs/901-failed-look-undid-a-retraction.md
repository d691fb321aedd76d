# 901. A piped crash undid a retraction, if its node had just restarted

**Found by** a model that tested the fix for [842](842-piped-crash-lost-to-a-retraction-dated-ahead.md), which caused it. A node restarted, a crash came through a pipe, and its agent retracted 3 s later. When the pipe closed, the count went back to 1. All clocks were true.

**Cause.** If the import failed to reach its node within 1 s of a crash, it took any retraction of the next 5 s as one that was dated ahead.

**Fix.** The reader that asked is removed.

**Test.** `TestAPipedFaultStaysBeforeARetractionThoughItsNodeWasDown`.

**Cost.** 842 is open again.

Topic: Importing
