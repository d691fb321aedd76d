# 4123. Dropped claims were salvaged again

A model that tested the first fixes from outside found it. After damage and a purge, about 28 expired claims came back. The fix of 3302 bred it.

**Cause.** A drop took a salvaged claim's new record, and left the damaged frame.

**Fix.** The gap goes with the first drop that takes a later record. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestADroppedClaimIsNotSalvagedAgain`, which failed before the fix.

Topic: Expiry
