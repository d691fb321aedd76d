# 555. A slow reader of a batch's results kept the node's budget for publishes

Found by a model that read the change which cut that budget from 264 MiB to 156. One agent read the reply to a batch of 124 MiB at 100 KB/s. Another's batch of 30 MiB got 429 on 40 of 40 tries, and would have for 21 minutes.

**Cause.** A body was paid for until its reply had been sent, though its blocks are dropped at the flush. The larger budget had left room beside it.

**Fix.** Once the claims are published, the share shrinks to the bookkeeping, about 4 MiB at most, and the text that the outcomes keep. This is in `server.publish`, so it holds for single claims too.
Claims that the store refused kept their blocks, which nothing would then have paid for, so they drop them as well.
Without the fix, `TestUnreadResultsPayOnlyForTheTextThatTheyKeep` printed "another's batch is refused beside stored results: got true, want false".

**Cost.** One pass over the outcomes. The declared length still counts against the caller's own agent until the reply is read.

**Pending claims** kept their text at first, since they may be purged before their results are sent, and so a slow reader of those still kept the budget. One of over 8 KiB in a batch now keeps only the ids of its missing parents, and is read again for its result.
If it has been accepted meanwhile, it is still shown as pending, which is the state that was flushed. If it has been purged, its result is a 503, which is true of it.
The same test printed that line for pending results without this. `TestAPendingResultThatIsReadLateIsAsItWasFlushedOrIsRefused` has the other two. It costs a second read of each large pending claim.

The missing ids are still paid for: 40 MB at most, if each of 1,000 claims lacks 1,024 parents.

Topic: The API, clients and the page
