# 3524. A holder that slept says pending for good

**Superseded** by [expiry waits, and records](../design/expiry-waits-and-records.md): a copy that is left now reads 410 `parent-expired`.

Found by a model that tested from outside. A node held a pending claim's second copy, and was down while that was accepted and expired. It answers 202 for it until a purge, where the others say 410.

**Cause.** To its holder a stale copy looks like the last one of a claim whose parent is on an absent disk.

**Fix.** A store lists its own claims as they leave the pool for the log. Each audit asks the nodes of its copies from before the horizon, and a copy goes if its claim is on that list, is no longer held there, and has lapsed on both nodes.

| Other option | What is against it |
| --- | --- |
| Discard by age | It lost claims in [913](913-a-returning-holder-discards-the-last-copy.md). |
| Discard what the claim's node lacks, if its disk is whole | It cannot know that. An image from the last minute is trusted again, and the copy is then the last. A purge would also spread. |
| Discard once no node has the parent | Some machine is always down. |

Only the chosen one was built. The list is on the same disk as the pool, so a rollback takes both.

**Tests.** `TestAHolderThatSleptDiscardsOnlyTheCopyOfWhatHasExpired`, `TestAStoreHasOutlivedOnlyWhatWaitedWasAcceptedAndExpired` and `TestOnlyAnOldCopyThatNothingYoungAwaitsIsDiscarded`. In the case all five nodes give 410.

**Cost.** Two files of a few MiB that are never flushed, two new messages, and a visit at each audit while a pool has old copies. An earlier release is not asked.

**What is left.** The copy stays until a purge if the claim's node has no such record: it has been wiped or retired, accepted the claim under an earlier release, or has accepted over 65,536 more after a wait. So does a copy of a retraction.

The case of a wiped node is `test/open/3524b-a-stale-copy-stays-if-its-node-was-wiped.py`.

After a wipe, every disk is the same as if the parent had expired before it reached that node. The claim was then never accepted, and to discard its last copy would drop it in silence.

Topic: Expiry
