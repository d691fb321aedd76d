# 3302. One flipped bit lost 64 claims

A model that tested from outside found it. In a lab of one, a flipped bit in the packed log lost 64 unrelated claims of 6,000.

**Cause.** One checksum covers a frame, and a frame that failed it was passed over whole.

**Fix.** A replay salvages each claim whose signature verifies. The same case loses none. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestDamageToAFrameCostsOnlyTheClaimsThatItTouches`, which failed before the fix.

Topic: The store
