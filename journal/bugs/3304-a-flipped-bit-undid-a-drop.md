# 3304. One flipped bit undid a drop on every node

A model that tested from outside found it. After a bit flipped in one node's `log/dropped`, a finding's `open_count` went from 1 to 2 on all three.

**Cause.** A damaged list counted as an empty one, so the rebuild accepted whatever had not been reclaimed.

**Fix.** The list has a copy, and can be made again from the index. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestEitherListOfDroppedClaimsMendsTheOther`, which failed before the fix.

Topic: Expiry
