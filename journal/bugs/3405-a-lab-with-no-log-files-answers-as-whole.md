# 3405. A lab with no log files answers as whole

Found by a model that tested from outside. Dropped claims made an empty disk look used. Every lost disk is now blank, whatever it counts.

Test: `TestJudge`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The store
