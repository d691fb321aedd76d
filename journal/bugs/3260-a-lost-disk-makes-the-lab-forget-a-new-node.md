# 3260. A lost disk makes the lab forget a new node

Found by a model that tested from outside. As 3456, for a node that was enrolled in the split, and with the same fix.

Test: `TestANewcomerThatOneNodeKnowsTakesNoClaimsAndIsNoSecondCopy`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
