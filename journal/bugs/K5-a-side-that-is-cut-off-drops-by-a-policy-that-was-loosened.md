# K5. A side that is cut off drops by a policy that was loosened

Found by a model that read the code. It was shown as [3522](3522-a-mistake-that-is-taken-back-in-a-split-still-drops.md).

**Cause.** Any ready side dropped by the policy that it knew.

**Fix.** As for 3522. A majority that has not heard of the looser policy still drops, but the operator is told so.

**Test.** `TestOnlyAMajorityLeadsADrop`.

Topic: Expiry
