# 3502. An outage reopens a fixed bug whose resolve expired

Found by a model that tested from outside. A node came back with two witnesses from before a resolve that the lab had dropped, and the bug was open.

**Cause.** A resolve went with its lone finding.

**Fix.** Every resolve stays until the far horizon. This starts at feature level 4: see [what holds a number down](../design/what-holds-a-number-down-stays.md).

**Test.** `TestALoneFindingsResolveStaysUntilTheFarHorizon`.

Topic: Expiry
