# 721. A mistyped parent dated the rest of its batch in the far future

**Found by** a model that read the code, and shown by the one that fixed [325](325-own-pending-claims-were-not-followed.md). A batch had a derivation whose parent's id was mistyped, with a clock 100 years ahead, and then a retraction
of an accepted observation in the same finding. The retraction was accepted with a clock in 2126, which every later claim of that agent there had to pass.

**Cause.** A claim follows the earlier items of its batch, and nothing asked where their clocks came from.

**Fix.** An item is not followed if it has a parent over 10 minutes ahead that is neither accepted nor a sound item of the batch (`isUnfounded` in `publish/order.go`).
Leaving out every item that is so far ahead would be simpler. But the retraction of a held claim from a wrong clock is as far ahead, and `TestABatchFollowsAClaimOfItsOwnWhoseParentIsFarAheadAndHeld` needs that followed.

**Test.** `TestAMistypedParentDatesNoOtherClaimOfItsBatch` got 2126 without the fix, directly and through a relay.

**Cost.** One look-up for each parent that is over 10 minutes ahead.

Topic: Clocks
