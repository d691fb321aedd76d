# 5031. Each retraction of a shared log stalled every pager

Found by a model that tested the unchanged program from outside. One retraction cost a running pager 20 s of CPU, among 240,000 conclusions of agents that shared the run.

**Cause.** Level 4 has a retraction bear on the conclusions of all who share its run. The watch read and sorted that list again for each step of 256 findings.

**Fix.** A watch keeps the list for as long as its scan lasts, at 8 bytes a finding.
The list is short too. It has another origin's conclusions only if one of its roots is judged differently afterwards, and a walk finds that they rest on that finding. The page now takes 0.1 s after twenty retractions.
To walk up from the roots instead would read a bucket of citations for each claim.

**Test.** `TestAWatchListsWhatARetractionMayChangeOnlyOnce`, `TestWithdrawingASharedRunTouchesOnlyTheConclusionsThatItChanges`, and `TestEveryFindingThatAClaimOrARecordChangesIsListed` on random histories.

Topic: Watches and the pager
