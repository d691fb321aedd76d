# 3303. Damage at the end of a file of the pool dropped claims in silence

A model that tested from outside found it. A pending claim got 404 with no warning, and `verify` called the store sound.

**Cause.** A scan told of damage only with the next record of the same file.

**Fix.** A scan tells of every gap. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestDamageAtTheEndOfAnyFileOfThePoolIsALoss`, which failed before the fix.

Topic: The store
