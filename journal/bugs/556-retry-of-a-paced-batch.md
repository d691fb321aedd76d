# 556. A retry of a paced batch never got further

Found by a model that read the change which [paced large batches](551-one-large-batch.md). On two idle nodes, a caller sent a batch of 62 MiB with fixed times, and waited 5 s. Five tries had no answer, and the node held 360, 360, 360, 364 and 364 of the 1,000 claims.

**Cause.** Pacing ends when the caller leaves. A retry waited after each piece even if all of it was held, so it spent its time on the same pieces again.

**Fix.** `storePaced` looks each piece up first, and does not wait after one that was all held. The token and the caller are still checked between pieces.
Without it, `TestARetryOfALargeBatchGoesOnFromWhatIsHeld` printed "five tries at a batch of stored claims had no answer".

**A try that failed.** The store's `Admit` hook tells of new blocks with no lookup, but it is also asked about those in the pool. A retry of pending claims was paced as before, and the test has that case.

**Cost.** One more lookup for each claim of a batch of over 4 MiB, and a read of those that are held. The first try is as slow as before, so a caller that waits 5 s needs several.

The lookup is now `alreadyHeld` in `publish/pieces.go`, once for the batch.

Topic: The API, clients and the page
