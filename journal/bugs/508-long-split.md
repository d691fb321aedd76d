# 508. A long split outlasts the 60 s

Known from an earlier check. A heal takes processor time in proportion to the split. At 8ea00bc, four nodes on two cores of a crowded machine agreed 151 s after an hour's split. [006](006-heal-and-overload-got-worse.md) compares that with the release.

**It is open.** Its case is in `test/open/long`.

At 615c9461, with [fewer comparisons](../design/where-a-heals-time-goes.md), the case took 96 s at a load of about 150. The worst node used 47 s of processor, where the promise allows 30.

Topic: The mesh
