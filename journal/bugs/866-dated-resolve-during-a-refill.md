# 866. A retry of a dated resolve during a refill closed a finding again

**Found by** a model that read the core, and shown by another on three nodes. An agent resolved a finding by its id with an explicit `at`, and retracted that. Its node came back empty and cut off, another agent there observed the same, and the first request came again. It became a second resolve, and `open_count` was 1 for 2.

**Cause.** The node chooses such a resolve's parent from what it holds. [730](730-late-retry-during-a-refill.md) held back only requests with a `default_at`.

**Fix.** An `at` does not say how old a request is. So while its disk is in doubt, a node gives 503 to every resolve with both `finding` and `at`, unless it holds that claim.

**Test.** `TestADatedResolveByFindingWaitsForARefill` fails without the fix. The first case now gets 503, the first id after the refill, and an `open_count` of 2.

**Cost.** New resolves of that form wait for the refill too, or after a reboot for a majority and one more. Those with `parents`, or with no `at`, do not.

Topic: Counting
