# 4156. After an upgrade every backup fails

Found by a model that tested from outside. After a plain upgrade of a lab with a policy, every run into the existing folder fails, and no forget frees
anything.

**Steps:** three nodes of de97a1f under a policy. Back up. A drop passes. Upgrade each node, and the tool. Back up three times, and forget.

**Right:** the runs exit 0, since nothing was lost.

**Promise:** a run fails "if the lab has lost claims"; a forget deletes what is not needed. The notes on upgrading name no such step.

**Cause:** a snapshot of de97a1f has no bookmark, so provenBy is false. The claims that expired since are Lacking, and run.bookmark then records none
either, for good.

**Not fixed yet.** Left to try: accept a snapshot of the last release only on evidence that its missing claims have expired, which no node has. Until
then the way out is one run with `--assume-expired`.

Its case is `test/open/4156-after-an-upgrade-every-backup-fails.py`.
