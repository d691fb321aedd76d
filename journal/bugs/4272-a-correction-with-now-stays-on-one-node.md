# 4272. A correction with `--now` stays on a cut-off node

Found by a model that tried to break the second round of fixes, before any release had them. `retain` warns and exits with 0, and the majority drops 200 of 210 claims by the mistake.

**Cause.** `--now` skips the check for a majority, so that a lab with dead machines can free a disk. The node never heard of the mistake, so the policy does not look looser.

**Fix.** `retain --now` now exits with 1 too if its node reaches under half of the lab, and says that the nodes in reach follow the policy. So it still frees their disks. A script that does that on purpose must allow for the exit code.

**Test.** The script `retain-behind`.

Topic: Expiry
