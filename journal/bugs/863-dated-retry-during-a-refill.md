# 863. A retry of a tied run during a refill makes a second claim

**Found by** a model that read the core, and shown by another on three nodes. Two agents reported one `run` with the same `at`, so the second claim was put after the first. Its node came back empty and cut off, and the retry got 202 and another id. The lab ended with three claims for two requests. The count stayed at 1, which is right. A retry after the refill got the same id.

**Cause.** [730](730-late-retry-during-a-refill.md) knows an old request by its `default_at`. An explicit `at` does not say when the request was made, and the node lacked the claim that it had tied with.

**At first no fix was built.** The node could only refuse every observation with a `run` and an `at` while its disk is in doubt. That is what imports of logs send, and it would stop them for a whole refill, or for a split after a reboot. That seemed worse than a second claim by the same origin with the same run. [866](866-dated-resolve-during-a-refill.md) does refuse for resolves, which are rare and where a number was wrong.

By reading, the same holds for a claim with an `at` that had passed one dated over 10 minutes ahead.

**Fixed** by refusing only those whose `at` is from before the node's start, as is done for `default_at`. Imports of logs send `default_at`, so they were never at stake. `TestADoubtedDiskTakesNoOldDatedRunThatItLacks` was taken before.

Topic: Counting
