# 3615. A node that lost records shows withheld text

Found by a model that tested from outside. Stale reads passed, and a restart forgot the loss. It is now remembered, and the node refuses agents until it has as many again or is admitted. A count is weak evidence (4221).

Test: `TestANodeThatHasLostRecordsServesNoAgent`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
