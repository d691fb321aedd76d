# 4272. A correction with `--now` stays on a cut-off node

Found by a model that tried to break the second round of fixes, before any release had them. `retain` warns and exits with 0, and the majority drops 200 of 210 claims by the mistake.

**Cause.** `--now` skips the check for a majority, so that a lab with dead machines can free a disk. The node never heard of the mistake, so the policy does not look looser.

**Fix.** Not fixed yet. Left to try: exit with 1 wherever no majority has the policy, though it still takes effect there.

**Test.** `test/open/4272-a-correction-with-now-through-a-cut-off-node.py`, which is expected to fail.
