# 3150. Under podman a rolled-back disk makes a majority

Found by a model that tested from outside. A masked `/sys/dev` hid a remount. The device is now found in `/proc/partitions` too, and a start with no proof is a reboot.

Test: `TestJudge`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
