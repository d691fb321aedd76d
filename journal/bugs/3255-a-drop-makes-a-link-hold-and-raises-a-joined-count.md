# 3255. A drop makes a link hold and raises a joined count

Found by a model that tested from outside. Two agents of one node had linked two subjects, and did so again after one had moved. When the first claims expired, the link came to hold.

**Cause.** An origin counts for the node of its first claim, and the far horizon kept only its latest.

**Fix.** An origin that stays keeps its first claim. This starts at feature level 4: see [what holds a number down](../design/what-holds-a-number-down-stays.md).

**Test.** `TestAnOriginThatStaysKeepsItsFirstClaim`.

Topic: Expiry
