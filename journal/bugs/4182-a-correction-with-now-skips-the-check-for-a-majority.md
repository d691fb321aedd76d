# 4182. A correction with --now skips the check for a majority

Found by a model that tested from outside. A looser policy with `--now` exited 0 through a cut-off node, and the others dropped by the mistake.

**Cause.** The check of 3522 was skipped for `--now`.

**Fix.** `retain` also checks for a majority if the node reaches under half of the lab, or no peer confirms the record. With `--now` it does so for a policy that keeps more than the last that the node knew.

**Test.** The script `retain-behind`.

Topic: Expiry
