# 4035. After a rekey, `/v1/standing` applies a later revocation

Found by a model that tested from outside. After a rekey, /v1/standing applies a revocation that came later than `as_of`, and forgets a void that came
before.

**Steps:** two bugs are each confirmed by two agents. A witness of the first is voided. Note the time. A witness of the second is then revoked. The
node is rekeyed by the guide, and keeps `data/`. Ask it which findings stood at a count of 2 at that time.

**Right:** the second alone, as it said before the rekey.

**Promise:** "the findings that stood at a threshold on this node at a past time". With `data/` kept a rekey loses nothing.

**Cause:** arrivals.Point keeps only how many withdrawals were applied, with no stamp, and View.earlierAt takes the first so many. The new bundle's
records/bundled is read before records/learned, and has them in another order. For the same reason a watch that resumes from between the two gets 410
after a rekey, where a restart gives it the fall. CONTROL only restarts it.

**Fix.** `records/learned` now lists the bundle's revocations and voids too, and its order wins. Earlier releases read that file as before. A stamp in each point would only have said `inexact`, and changed a format.

**Test.** `TestANewBundleKeepsTheOrderOfWithdrawals`.

Topic: Watches and the pager
