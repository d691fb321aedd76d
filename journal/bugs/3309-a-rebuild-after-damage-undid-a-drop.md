# 3309. After damage, a later rebuild undid a drop

A model that tested from outside found it. An expired conclusion came back on every node when one rebuilt its index.

**Cause.** A claim whose ancestor was damaged is appended again when that returns. A drop took only the second record.

**Fix.** A drop takes every record of a claim. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestADropTakesEveryRecordOfAClaim`, which failed before the fix.

Topic: Expiry
