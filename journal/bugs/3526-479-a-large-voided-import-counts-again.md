# 3526. A large voided import counts again

Found by a model that tested from outside. An import that was voided counts again when it is repeated, if the void covered over 10,000 claims and they
have expired.

**Steps:** publish 10,001 claims with keys, void them, and let them expire. Publish one of them again.

**Right:** it stays withdrawn, as it does after a void of 10,000.

**Promise:** "So importing a file again brings nothing back" (docs/reference/counting.md). docs/expiry.md admits this case.

**Cause:** voided.add in internal/retention/marking/voided.go keeps none of a void that covers more than mostOfAVoid.

**Not fixed yet.** Left to try: keep a compact set of the spent keys in place of the claims.

Its case is `test/open/3526-479-a-large-voided-import-counts-again.py`.
