# 865. A cursor from before a rebuild skipped claims

**Found by** a model that read the core, and shown by another on a real node. A reader took a page of one agent's claims. Old claims expired, the index was rebuilt, and more expired. The next page was a 200, and 15 of 20 kept claims never came. The list in id order lost none, since its keys are not the node's own numbers.

**Cause.** A cursor is checked against the stamp of the node's newest claim when it was given. Once that place had expired there was no stamp, and the cursor was taken unchecked, even if a rebuild had numbered the claims afresh.

**Fix.** A cursor also holds the random number of its store's opening, as [362](362-pending-cursor.md) did for the pool. One that has no stamp to check is taken only by that opening, and otherwise gets 422. Refusing all such cursors would have broken plain paging across a drop.

**Test.** `TestACursorWhoseClaimHasExpiredIsTakenOnlyWhereItWasGiven` got no error without the fix. The first case now gets 422, and with no rebuild all 20 claims.

**Cost.** Cursors are 17 characters longer, and earlier ones are still read. One whose place has expired is now refused after any restart, also where going on would have been right.

Topic: The API, clients and the page
