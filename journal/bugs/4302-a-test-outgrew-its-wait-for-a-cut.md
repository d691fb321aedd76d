# 4302. A test outgrew its wait for a cut

Found by CI. `TestExpiryThroughPowerCuts` waited a minute in vain for a horizon to move.

**Cause.** The test was wrong. Its machine stalled early on, so the store passed 10,000 claims, from which a busy lab waits until a quarter are due. The logs show cuts 17, 22, 29, 37, 44 and 58 s apart, as the manual says they should be.

**Fix.** From that size the fault signs the policy again, which brings a cut, as it always has in `TestExpiryThroughAllFaults`. Its limit, load and checks are unchanged.

Topic: Tests
