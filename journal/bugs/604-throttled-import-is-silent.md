# 604: A throttled import did not say so

**Found by** a model that tested the importers.

**How it showed.** Past the agent's limit on bytes, 6,000 lines took 12 s with no word of why.

**Cause.** The client waited out each 429 for up to 15 s, and the importer heard only of longer waits. The test had turned the client's retries off,
and so passed.

**Fix.** The first attempt at a batch has no retries, so the importer sees the 429, says so and waits. Any other passing failure goes to the client's
retries as before.

**Test.** `TestAByteLimitIsWaitedOut`, now with the client that the command uses. Without the fix it had been told of no wait.

**Cost.** None.

Topic: Importing
