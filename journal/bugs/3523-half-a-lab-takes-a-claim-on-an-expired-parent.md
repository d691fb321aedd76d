# 3523. Half a lab takes a claim on an expired parent

Found by a model that tested from outside. The smaller side of a split of six to five gave 202 for a relay of a claim that the larger had dropped.

**Cause.** A ready node trusted its own horizon, though 45% of the lab makes it ready.

**Fix.** Only a majority drops, and only a majority trusts its horizon. Any other node answers 503 for a missing parent that is older than `--at-least`.

**Test.** `TestAReadyMinorityAllowsForDropsThatItHasNotHeardOf`.

Topic: Expiry
