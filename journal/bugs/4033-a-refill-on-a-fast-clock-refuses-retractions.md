# 4033. A refill on a fast clock refuses retractions

Found by a model that tested from outside. The refill was dated by the machine. It is now dated by the lab, and a date that lies ahead stands for the start of the process.

Test: `TestARefillThatIsDatedAheadRefusesNoNewRequest`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Clocks
