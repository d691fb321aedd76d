# 3305. A restart undid the drop that freed a full disk

A model that tested from outside found it. After `retain --now` and a clean restart, one expired claim was accepted on every node, and another was pending for good.

**Cause.** A full disk skipped the pool's compaction, so its files kept the records of claims that had once waited there.

**Fix.** The pool's log lists those records as dropped, which needs next to no room. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestADropOnAFullDiskTakesWhatOnceWaitedInThePool`, which failed before the fix.

Topic: Expiry
