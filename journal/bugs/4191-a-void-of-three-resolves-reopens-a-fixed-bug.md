# 4191. A void of three resolves reopens a fixed bug

Found by a model that tested from outside. An agent resolved a bug, and much later three times more. Past the far horizon, a void of those three reopened it.

**Cause.** A finding keeps only an origin's latest three far resolves.

**Fix.** The first resolve that closes each origin's witnesses stays too. See [what holds a number down stays](../design/what-holds-a-number-down-stays.md).

**Test.** `TestTheFirstResolveAfterAWitnessStays`.

Topic: Counting
