# 3526. A large voided import counts again

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by a model that tested from outside. An import that was voided counts again when it is repeated, if the void covered over 10,000 claims and they
have expired.

**Steps:** publish 10,001 claims with keys, void them, and let them expire. Publish one of them again.

**Right:** it stays withdrawn, as it does after a void of 10,000.

**Promise:** "So importing a file again brings nothing back" (docs/reference/counting.md). docs/expiry.md admits this case.

**Cause:** voided.add in internal/retention/marking/voided.go keeps none of a void that covers more than mostOfAVoid.

**Fix.** With no total a void keeps all its claims with keys. Under one the limit is a 32nd of it, if that is over 10,000. See [what holds a number down stays](../design/what-holds-a-number-down-stays.md).

**What is left.** A larger void under a total still lets its claims go. A set of spent keys beside the claims would make a count depend on more than the claims held, as in [K12](K12-a-copy-of-an-expired-report-counts.md).

**Test.** `TestAVoidKeepsItsClaimsWithKeysUnlessTheyAreAFlood`.

## A fix that failed

A flood goes even from a store that holds a tenth of its total. So we kept it, outside the total, while there was no far horizon and the old claims filled at most a quarter.
But each node judged that by its own old claims, and [one that had been down brought the flood back](5134-a-node-that-was-down-brings-an-expired-flood-back.md). It was undone. Left to try: have the cut carry that choice.

That would not help a lab which has reached its total, and must forget either the flood or as many witnesses. Once a voided line has gone, a lab that had it and one that had another hold the same claims,
and the line is a repeat in the first and new in the second.

Topic: Expiry
