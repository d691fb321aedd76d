# 3262. A publish says pending at full coverage

Found by a model that tested from outside. The outcome was fixed before the wait for a second copy, and the coverage after it. Such a late reply now covers no peer. In the case, wrong replies fell from 24 of 250 to none.

It has no Go test yet. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
