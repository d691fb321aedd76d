# 3451. A refilled node is counted without its retraction

Found by a model that tested from outside. This is 1945 on real processes. The node now owes, and is left out of `connected`, until it has met all.

Test: `TestARefilledNodeIsNotCountedUntilItHasMetItsKeeper`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
