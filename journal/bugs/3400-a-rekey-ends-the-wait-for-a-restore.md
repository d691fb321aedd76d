# 3400. A rekey ends the wait for a restore

Found by a model that tested from outside. A lab that had lost every disk answered as whole once one node was rekeyed. Being blank was kept with the key. Every lost disk is now blank.

Test: `TestANewKeyEndsNoWaitForARestore`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Backups and exports
