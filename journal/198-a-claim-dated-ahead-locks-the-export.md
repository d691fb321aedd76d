# 198. After a whole restore, one claim that is dated ahead keeps exports refused (open)

Found by a model that read the fix for [193](193-export-after-every-disk-is-lost.md), which caused it. All three disks were lost and restored. One claim was dated 15 s ahead, and so after the moment at which the nodes caught up. It did not count as one of
the lost, and each node refused exports with "has lost 1". A start with `--assume-ready` ends that, as the message says.

A margin for such claims is what 193's first form had, and new claims then cleared the count. The fix stays, since a refusal is better than an emptied backup.
