# 3503. Under a total withdrawing a second resolve reopens a bug

Found by a model that tested from outside. A void of the later of two resolves took the open count from 0 to 2.

**Cause.** The far horizon left a finding only its latest resolve.

**Fix.** It leaves nine, at most three of one origin. This starts at feature level 4: see [what holds a number down](../design/what-holds-a-number-down-stays.md).

**Test.** `TestALiveFindingKeepsItsLatestFewFarResolves`.

Topic: Expiry
