# 4591. A killed restore that is run again without --dir exits 0 in silence, and the lab refuses reads for good

Found by a model that tested a fix from outside, before any release had it. A killed restore that is run again without the node's --dir exits 0 with no warning, and the whole lab refuses reads for good.

**Steps:** kill a restore into a running lab. Run it again as the 503 says, but with no --dir. CONTROL gives --dir.

**Right:** the lab answers, or the restore fails and asks for --dir, as a first run does.

**Promise:** "If a restore stops midway, reads and backups wait until you run it again, through any permanent node" (docs/operations.md).

**Cause:** a held node's state is catching_up, so hold.serving is false, and hold.place and hold.release take not-operator for "there is no hold".

**Fix.** No claim is sent without a hold. A restore that has none to send, and cannot end a hold, fails unless the node answers reads. The test is `TestARestoreThatCannotEndAnEarlierTrysHoldFails`.

Topic: Backups and exports
