# 5500. A retraction of another agent's claim got 201

Found by a model that tested from outside. It took `missing=refuse`, and a parent that reached the node during the call: 1 or 2 calls in 100. The retraction withdrew nothing.

**Cause.** An unknown parent passed the check at signing, and the store, which refuses what would wait, had it by then.

**Fix.** Such a request is refused with 409 if the parent was unknown at signing, unless it is later in the same batch or may have expired.
Without `missing=refuse` the same retraction is taken as before, as it would be with 202 a moment earlier.

**Test.** `TestARetractionThatMayNotWaitIsRefusedIfItsParentComesTooLateToBeJudged`.

Topic: Counting
