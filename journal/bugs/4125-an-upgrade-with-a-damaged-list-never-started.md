# 4125. An upgrade with a damaged list of drops never started

A model that tested the first fixes from outside found it. The node exited at every start, though its index was sound.

**Cause.** The last release's list has no copy.

**Fix.** The list is made again from the index. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestAListOfDroppedClaimsIsMadeAgainFromTheIndex`, which failed before the fix.

It came back, with 4124, when the tally's version rose: the old index was removed before it was asked. Its ledger is now read first, which `TestAListOfDroppedClaimsIsMadeAgainFromAnEarlierReleasesIndex` shows.

Topic: Expiry
