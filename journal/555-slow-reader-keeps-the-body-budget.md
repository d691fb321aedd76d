# 555. A slow reader of a batch's results kept the node's budget for publishes

Found by a model that read the change which cut that budget from 264 MiB to 156. One agent read the reply to a batch of 124 MiB at 100 KB/s. Another's batch of 30 MiB got 429 on 40 of 40 tries, and would have for 21 minutes.

**Cause.** A body was paid for until its reply had been sent, though its blocks are dropped at the flush. The larger budget had left room beside it.

**Fix.** Once the claims are published, the share shrinks to the bookkeeping, about 4 MiB at most, and the text that the outcomes keep. This is in `server.publish`, so it holds for single claims too.
Claims that the store refused kept their blocks, which nothing would then have paid for, so they drop them as well.
Without the fix, `TestUnreadResultsPayOnlyForTheTextThatTheyKeep` printed "another's batch is refused beside stored results: got true, want false".

**Cost.** One pass over the outcomes. The declared length still counts against the caller's own agent until the reply is read.

**What is left.** A pending claim keeps its text until its result is sent, since it may be purged meanwhile. So a slow reader of a large batch of pending claims still keeps that much of the budget, and others get only what is left, or their assured 8 MiB.
