# 12206. Salvage reopened a bug that had been fixed and had expired

A model testing real processes found it. A machine died and was retired. A bug that it held was then resolved, and under a total expired whole. `salvage` of that disk brought back the two sightings, and the bug read as confirmed and open until the next drop.

**Cause.** A node that returns first drops by the lab's cut. `salvage` sent everything, and no resolve is kept for a retired node.

**Fixed.** `salvage` leaves out each finding whose claims are all from before the far horizon, unless it has a retraction or something that is sent rests on it. It says how many claims that is.

**Cost.** A far witness that only that disk holds is left out too, even if the lab still has its finding. The folder is unchanged, so it can be salvaged again once the total is raised.

`TestSalvageLeavesOutTheFindingsThatTheFarHorizonHasPassed` shows it.

Topic: Expiry
