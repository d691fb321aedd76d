# 3456. A new node that one peer knew is forgotten

Found by a model that tested from outside. It gave 201, that peer lost its disk, and full answers lacked the claim. It now needs two listers that are apart, and visits them.

Test: `TestANewcomerThatOneNodeKnowsTakesNoClaimsAndIsNoSecondCopy`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
