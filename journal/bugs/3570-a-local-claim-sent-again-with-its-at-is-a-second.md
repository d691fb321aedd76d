# 3570. A local claim sent again with its `at` is a second

Found by a model that tested from outside. A `local` claim that is sent again with the reply's `at`, as the manual says, is a second claim if its
agent had a pending retraction.

**Steps:** on a node that is cut off, an agent's client fixes an observation's time. Before that request arrives, the agent retracts a claim that the
node lacks, so that retraction waits. The observation gets 202 local. After the heal, send it again with the reply's `at`.

**Right:** the same id, now stored.

**Promise:** "`local` is on one disk so far, and spreads by itself: to be sure, publish it again later with the reply's `at`." (docs/agents.md)

**Cause:** the first request was ordered after the pending retraction, which may be in any finding. For one with `at`, timesToPass in
internal/publish/sides.go leaves pending times out, and earlierAttempt in order.go looks no further, so it does not find the first.

**Fix.** A request with `at` that is old enough to have followed a guess also looks among its agent's own claims of that date. That holds after the retraction is accepted elsewhere or purged.
It costs such a request one look-up of its finding.

**Test.** `TestARetryWithTheRepliesAtFindsWhatFollowedAPendingRetraction`.

Topic: Counting
