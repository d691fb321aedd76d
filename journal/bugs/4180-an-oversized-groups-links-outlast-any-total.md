# 4180. An oversized group's links outlast any total

Found by a model that tested from outside. With the first fix of 3201, 2,000 links about subjects with no claims stayed for good under a total of 400, and pushed out all 20 confirmed findings. No release had this.

**Cause.** Every link of an oversized group was kept.

**Fix.** They stay only while a claim about some subject of the group does. Such a group can still outgrow a total.

**Test.** `TestNoDropMakesAnOversizedGroupSmallEnoughToJoin`.

Topic: Expiry
