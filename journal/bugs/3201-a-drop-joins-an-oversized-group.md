# 3201. A drop joins an oversized group

Found by a model that tested from outside. A total took the old links of a group of 300 subjects. The rest were few enough to join, and a joined count rose.

**Cause.** Nothing kept the links of a group that was too large to be joined.

**Fix.** They stay while a claim about any of its subjects does. This starts at feature level 4: see [what holds a number down](../design/what-holds-a-number-down-stays.md).

**Test.** `TestNoDropMakesAnOversizedGroupSmallEnoughToJoin`.

Topic: Expiry
