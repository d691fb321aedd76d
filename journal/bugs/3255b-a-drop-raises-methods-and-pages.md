# 3255b. A drop raises methods and pages

Found by a model that tested from outside. With nothing published, `methods` rose to 2, and a pager paged.

**Cause.** As in 3255, for an origin's first method.

**Fix.** An origin that stays keeps the claim that gave its method. This starts at feature level 4: see [what holds a number down](../design/what-holds-a-number-down-stays.md).

**Test.** `TestAnOriginThatStaysKeepsItsFirstClaim`.

Topic: Expiry
