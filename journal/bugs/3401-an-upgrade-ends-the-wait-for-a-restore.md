# 3401. An upgrade ends the wait for a restore

Found by a model that tested from outside. A wiped mixed lab answered once its last node of 0.3.0 was upgraded, since that release does not record a blank disk. Its untrusted disks now count as lost.

Test: `TestAnUpgradeEndsNoWaitForARestore`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Backups and exports
