# 147. A claim that got 202 was dropped, if the pool already had it as a copy

Found by a model that checked recorded histories. A node was wiped, and got its pending claim back as a peer's copy. The agent sent the claim again and got 202 `pending`. When the horizon passed, it was gone from every node.

The pool left a block that it already had as it was, marked as a mere copy, and mere copies go with the horizon.

`Ingest` now adopts whatever is pending of the claims that are published here. Changing the mark inside the pool's `Hold` would have saved a read. But a discard lists the copies first and removes them later, and only `Adopt` takes the lock that covers both steps. If the discard wins, the publish finds the claim gone and is refused.

`TestACopyThatIsPublishedHereOutlastsTheHorizon` counted 2 copies discarded without the fix, where 1 is right. The cost is one more read, from the page cache, for each pending claim that is published.

Topic: Expiry
