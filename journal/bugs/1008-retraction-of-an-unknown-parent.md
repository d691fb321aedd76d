# 1008. A retraction whose parent was unknown was out of order

**Found by** a model that checked recorded histories. An agent that had moved retracted a claim that its new node had never seen, and observed again. If the first claim was dated ahead, the retraction withdrew the new observation. In the mirror case the observation was dated ahead, and the retraction missed it. Under a second of skew was enough.

**Cause.** Only its parent says which finding a retraction is in. Without that the node ordered it against nothing.

**Fix.** [Own time](../design/version-6.md) mends the first case only if the retraction and the observation are dated by one clock, and the mirror not at all. So such a retraction is taken to be in every finding: it follows all its origin's statements, and they follow it. Neither follows such a guess beyond 10 minutes ahead.

- The accepted statements are found by reading the ids from the retraction's time on, which for a new request is only what is dated ahead. A request that is over 10 s old follows all before those 10 s unread.
- Following the node's present time instead would have needed no reading. But it moves every such retraction, and a [doubted disk](731-late-retry-from-a-fast-clock.md) then refuses them all, just when parents are missing.
- The parent may prove to be in another finding, where a retry would see no reason for the move. So the node remembers that requests of that age may have followed something that is gone.

**Tests.** `TestARetractionOfAnUnknownParentKeepsItsPlace` and `TestAClaimThatFollowedAGuessKeepsItsID`. It works below feature level 3 too.

Topic: Counting
