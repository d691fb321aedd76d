# 6020. A claim that was given up stops exports again

Found by a model that tested the [list of stored claims](K6-an-export-after-two-disks-are-lost.md#a-later-claim-that-survives) from outside, which bred it. A half-upgraded lab was restored, and its one upgraded node was later wiped. Exports then failed for a claim that the restore had given up.

**Cause.** The list outlasted the wipe, and the word that its claims were given up did not. Old peers do not carry that word.

**Fix.** A node erases the entries that such a word covers as it saves it, and those that the horizon passes within a second. To do both each second was too slow: the case wiped the node sooner.

**Test.** `TestAClaimLeavesTheListOfStoredOnesOnceItIsGivenUpOrHasExpired`.

Topic: Backups and exports
