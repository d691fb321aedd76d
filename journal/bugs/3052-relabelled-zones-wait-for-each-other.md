# 3052. Relabelled zones wait for each other

Found by a model that tested from outside. Each node asked only at its start whether its new zone was empty, so all gave 202 for good. It now looks at each change of records.

Test: `TestNodesThatSwapZonesEnterThem`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: Running a lab
