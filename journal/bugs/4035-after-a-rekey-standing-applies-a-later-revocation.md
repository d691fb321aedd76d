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

**Not fixed yet.** Left to try: keep the records' stamp with each point and answer `inexact` on a mismatch, or have a rekey keep the records' order.

Its case is `test/open/4035-after-a-rekey-standing-applies-a-later-revocation.py`.
