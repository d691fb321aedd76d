# 4038. An unknown new node is a second copy

Found by a model that tested from outside. A 201 rested on a node that the lab would not wait for. One that is joining now confirms only where no other could.

Test: `TestANewcomerThatOneNodeKnowsTakesNoClaimsAndIsNoSecondCopy`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
