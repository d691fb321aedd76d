# 4124. After going back a release, a stale copy undid a drop

A model that tested the first fixes from outside found it. A node dropped under the last release, a bit flipped in `log/dropped`, and it was upgraded again.

**Cause.** That release does not write the copy, which was trusted all the same.

**Fix.** The index must vouch for the copy. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestAListOfDroppedClaimsIsMadeAgainFromTheIndex`, which failed before the fix.

Topic: Expiry
