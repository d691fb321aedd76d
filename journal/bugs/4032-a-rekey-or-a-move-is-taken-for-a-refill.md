# 4032. A rekey or a move is taken for a refill

Found by a model that tested from outside. Older retractions then got 410. No refill is noted now unless a peer has seen a later state of that disk.

The test is `TestOnlyADiskThatHasLostSomethingIsRefilled`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
