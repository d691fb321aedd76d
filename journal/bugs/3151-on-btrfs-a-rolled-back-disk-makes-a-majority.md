# 3151. On btrfs a rolled-back disk makes a majority

Found by a model that tested from outside. A remount there left no sign. Only an unchanged mount now proves a plain restart.

Test: `TestJudge`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
