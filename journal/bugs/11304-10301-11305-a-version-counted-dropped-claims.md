# 11304, 10301 and 11305. A version counted claims that had been dropped

A model testing real processes found 11304 and 11305, and one found 10301 in a review. A finding's head keeps counting its dropped claims until the index is rebuilt, so two nodes with the same claims gave different answers.

| No. | What showed | Cause |
| --- | --- | --- |
| 11304 | A rebuilt node's joined version stayed behind the others' for good. | Any link that had lost a claim passed for one that two enrolments had stated. |
| 10301 | A joined version fell when a link got its first witness. | So did a link with no witness, only a curator's copy. |
| 11305 | A conclusion's version had 17,000 steps on one node and 1 on another. The first also left out its group's `own_evidence`. | Both went by whether the finding had ever been large. |

**Fixed.** Where it decides an answer, a reader goes over a thinned link's held claims, and counts a thinned finding's held steps. That count is remembered until the next drop.

**Cost.** After each drop, the first such read goes once over the rows of a large thinned finding. Such a finding's version falls once at the upgrade, to what a rebuilt node gives.

`TestAThinnedLinkIsBackedOnlyByTheClaimsThatAreLeft`, `TestTheFirstWitnessOfALinkLowersNoJoinedVersion` and `TestAFindingThatWasLargeAnswersByTheStepsThatAreLeft` show them.

Topic: Expiry
