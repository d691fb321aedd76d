# 320. A retry of a claim whose time was moved was a new claim

Found by a model that checked recorded histories. [321](321-late-attempt-undoes-a-retraction.md) and [322](322-retry-of-a-pending-claim.md) have the same cause.

## How it showed

A request carried a `default_at` that was no later than its agent's last claim on the other side of the finding, so the node moved its time on. The agent changed its
mind, and the request was sent again, byte for byte. It got a second id. A repeated retraction withdrew the later observation (count 0), and a repeated observation stood again
after the later retraction (count 1). One batch of observe, retract, observe made two new claims at each retry. No fault is needed.

## Cause

The node moved a claim by rewriting its `at`, which threw away the only thing that named the request. To know a retry it asked for the unmoved id, which is not held if the first
attempt was moved. [The entry that made this design](../design/default-time.md) ends by saying so, and took it for harmless.

## Fix

A claim's `at` is never rewritten. The node orders it with the block's `after` alone, a field that existed for passing claims dated in the future, so two rules became one.
A request is then named by the id that it has with no `after`, and all its attempts must get the same `after` (`publish/order.go`):

- **A stored attempt.** Its `after` is 0, or the clock of one of the origin's claims on the other side, from the request's own clock on. Those are few, so the node works out each id and asks the log and the pool for it.
  Voided retractions are among the candidates, since the first attempt may have come before the void.
- **An attempt that is signed and not yet stored**, as in a batch that is still being uploaded. A table of requests under way has the first attempt decide for all.

| Option | Why not |
| --- | --- |
| Keep moving `at`, and look for every id that the move could have given | Two requests with the same text and different times are moved to the same id. A real new observation after a retraction would pass for a retry, and not count. |
| A table of recent requests in memory | It is lost at the restart that so often causes the retry, and "however late" has no bound. |
| A key chosen by the client, kept in the block | A new format and a new field in every client, for what `default_at` already says. |
| Compare with the origin's claims in the finding that have the same `at` | A pending claim is in no finding. |
| A lock for each agent, from signing to storing | A slow upload would stop the agent's other threads. |

## Tests

In `internal/api/retry_test.go`. Without the fix, `TestARetryOfAClaimThatHadToFollowAnotherChangesNothing` got new ids, and counts of 0 for 1 and 1 for 0. The tests of a batch, of a voided retraction and of a retry
that overtakes its first attempt each got a new claim. The first form of the batch's test passed without the fix: with rising times no item was moved twice. It needs one time for all three.

## Cost

- A claim that has to follow another is a block of version 4, and its `at` may be earlier than that of the retraction which it follows. Ids still sort in the order that counts.
- Every observation, derivation and retraction enters a table and leaves it, and a single observation now has its finding's id worked out.
- A request that must follow *n* claims costs *n* hashes and look-ups. That is 0 unless its agent's clock is behind, or it has dated claims ahead.

A `default_at` from a machine whose clock is wrong is corrected, which is [324](324-retry-on-a-wrong-clock.md).

Topic: Counting
