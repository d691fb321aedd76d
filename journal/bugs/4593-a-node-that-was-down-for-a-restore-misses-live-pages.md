# 4593. A pager whose node was down during a restore misses live bugs that are dated within the restore's span

Found by a model that tested a fix from outside, before any release had it. A pager whose node was down during a restore never hears of a live bug that was confirmed and resolved meanwhile, though no restore brought it.

**Steps:** six nodes split evenly, and the pager's node stops. Its side confirms and resolves a bug. The other side takes a claim before that and one after,
is backed up, and loses its disks. The split heals, and those two claims are restored. The pager's node starts 35 s later. CONTROL restores nothing.

**Right:** a rise and a fall, as with de97a1f.

**Promise:** a watch gives an event for each finding that reaches its threshold (H20), and "misses nothing" (K24).

**Cause:** a node that returns, however late, takes all that it catches up on for the restore's stretch. Watch.isHistory then takes every claim in it
whose clock lies between the restore's earliest and latest for a restored one.

**Fix.** A node that first hears of a hold once it has ended, or over 10 s after it began, passes over only claims from before the furthest horizon. So it tells of a restored bug that was lost, and had not expired, as after any heal.
A filter of the restored ids would take kilobytes in each pull, and fill up after a few thousand. The test is `TestANodeThatMissedARestoreKnowsWhereItsClaimsCame`.

Topic: Backups and exports
