# 4039. One zone makes a new node known

Found by a model that tested from outside. Admission by a majority in one zone let a new node take claims. Only its listers do now.

Test: `TestANewNodeTakesNoClaimsUntilTwoZonesKnowOfIt`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
