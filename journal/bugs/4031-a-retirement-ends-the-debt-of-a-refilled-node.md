# 4031. A retirement ends the debt of a refilled node

Found by a model that tested from outside. Watermarks from before its keeper was drained counted. They must now be from after the last departure.

Test: `TestARetirementEndsNoDebt`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
