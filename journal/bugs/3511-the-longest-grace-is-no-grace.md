# 3511. The longest grace is no grace

Found by a model that tested from outside. `--grace 2562047h` dropped claims within 12 s.

**Cause.** The sum of the grace and a time overflowed.

**Fix.** A grace counts as a century at most.

**Test.** `TestTheLongestGraceCanBeAddedToATime`.

Topic: Expiry
