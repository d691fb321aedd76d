# 3461. A drain takes a mending node for a drained one

Found by a model that tested from outside. Both said that they were leaving, so the drain settled for one holder. A mending node now says so, and is waited for. The case holds.

Test: `TestADrainWaitsForANodeThatIsMending`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: Running a lab
