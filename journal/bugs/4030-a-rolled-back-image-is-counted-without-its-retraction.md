# 4030. A rolled-back image is counted without its retraction

Found by a model that tested from outside. A majority admitted it, though none had the second copy. One rebooted machine is now left out until it has met all.

Test: `TestOneRebootedMachineIsNotCountedUntilItHasMetAll`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
