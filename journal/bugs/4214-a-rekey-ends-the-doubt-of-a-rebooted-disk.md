# 4214. A rekey ends the doubt of a rebooted disk

Found by a model that tested from outside. The new key took the disk for whole. It owes now.

Test: `TestWhichDisksAreOldAndWhichOwe`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
