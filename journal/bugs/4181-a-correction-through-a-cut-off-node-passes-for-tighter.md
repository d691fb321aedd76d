# 4181. A correction through a cut-off node passes for tighter

Found by a model that tested from outside. A mistake was taken back through a node that had never heard of it. `retain` exited 0, and the others dropped by the mistake.

**Cause.** The check of 3522 was skipped for a policy that kept less than that node's own.

**Fix.** `retain` also checks for a majority if the node reaches under half of the lab, or no peer confirms the record. With `--now` it does so for a policy that keeps more than the last that the node knew.

**Test.** The script `retain-behind`.

Topic: Expiry
