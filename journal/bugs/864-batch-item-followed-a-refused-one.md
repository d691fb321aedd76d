# 864. An item that had followed a refused one got a second id

**Found by** a model that read the core, and shown by another on a real node. A batch with `missing=refuse` had a derivation whose parent was missing, and then a retraction in the same finding. The first was refused and the second stored. Sent again alone, the retraction got another id.

**Cause.** Items are signed before any is stored, so the retraction took its `after` from the derivation. A retry looks for an earlier attempt only if it has a claim to follow, or is older than the last start or purge.

**Fix.** A refusal in a batch counts as such a loss, up to the refused claim's clock, so a client whose clock is ahead is covered too. The search goes by exact ids, so it can find only a true earlier attempt.

**Test.** `TestAnItemThatFollowedARefusedOneKeepsItsID` got two ids without the fix. The first case now gives one.

**Cost.** Requests whose `default_at` is from before such a refusal read their finding's claims once more, as those from before a start do. That was not measured.

Seen only by reading: an item with an explicit `at` can follow a refused one that is dated over 10 minutes ahead, and a restart forgets a refused clock that is still in the future.

Topic: Counting
