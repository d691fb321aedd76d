# 3524. A holder that slept says pending for good

Found by a model that tested from outside. A node held a pending claim's second copy, and was down while that was accepted and expired. It answers 202 for it until a purge, where the others say 410.

**Cause.** To its holder a stale copy looks like the last one of a claim whose parent is on an absent disk.

**Still open.** To discard by age lost claims in [913](913-a-returning-holder-discards-the-last-copy.md). Left to try: ask the claim's own node, which needs a new message. Its word counts only if its disk has been whole since it signed the claim, since a reclaim can pass over a copy for want of room. This was not built.
