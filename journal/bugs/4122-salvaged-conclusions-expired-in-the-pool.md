# 4122. Salvaged conclusions expired in the pool

A model that tested the first fixes from outside found it. Under a policy, one flipped bit still lost 64 confirmed conclusions.

**Cause.** They went through the pool as cached copies, and each alone looked like a claim that the policy drops.

**Fix.** A salvaged claim whose parents are held is no copy. Nothing that a replay puts in the pool expires there before the next cut.

**Test.** `TestWhatTheLastCutKeptDoesNotExpireOnItsWayBackThroughThePool`, which failed before the fix.

Topic: Expiry
