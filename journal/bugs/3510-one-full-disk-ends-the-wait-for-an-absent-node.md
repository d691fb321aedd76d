# 3510. One full disk ends the wait for an absent node

Found by a model that tested from outside. With a grace of 30 s and one full disk, a split of 12 s lost both witnesses of a finding.

**Cause.** A full node led a drop at once, and all others followed.

**Fix.** A full node waits like any other, so it can stay full for a grace longer. `retain --now` ends the wait.

**Test.** `TestAFullDiskShortensNoWaitForAnAbsentNode`.

Topic: Expiry
