# 5031. Each retraction of a shared log stalled every pager

Found by a model that tested the unchanged program from outside. One retraction cost a running pager 20 s of CPU, among 240,000 conclusions of agents that shared the run.

**Cause.** Level 4 has a retraction bear on the conclusions of all who share its run. The watch read and sorted that list again for each step of 256 findings.

**Fix.** A watch keeps the list for as long as its scan lasts, at 8 bytes a finding.

**Test.** `TestAWatchListsWhatARetractionMayChangeOnlyOnce`.
