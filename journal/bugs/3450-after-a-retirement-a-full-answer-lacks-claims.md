# 3450. After a retirement a full answer lacks claims

Found by a model that tested from outside. Receipts kept `connected` whole while a drained backlog was on its way. It now stays one short until a sync with all.

Test: `TestAfterARetirementOnlyASyncWithAllMakesConnectedWhole`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
