# 3157. With no birth times an old copy makes a majority

Found by a model that tested from outside. A missing time equalled a missing time. Such a start is now a reboot.

Test: `TestJudge`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
