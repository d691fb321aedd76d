# 3700. An old copy ends the wait for a restore

Found by a model that tested from outside. A copied folder was untrusted but not lost, so meeting the empty disks admitted it. It now waits for the operator if any other is blank.

Test: `TestOldDisksEndNoLoss`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Backups and exports
