# 12206 and 13352. Salvage reopened a bug that had been fixed and had expired

A model testing real processes found it. A machine died and was retired. A bug that it held was then resolved, and under a total expired whole. `salvage` of that disk brought back the two sightings, and the bug read as confirmed and open until the next drop.

**Cause.** A node that returns first drops by the lab's cut. `salvage` sent everything, and no resolve is kept for a retired node.

**Fixed.** `salvage` leaves out each finding whose claims are all from before the far horizon, unless it is a link, has a retraction, is still in the lab, or something that is sent rests on it. It says how many claims that is.
The first fix did not ask the lab, and left out links. A model testing real processes showed that it lost witnesses and links which the lab would keep (13352).

**Cost.** One request for each far finding. A far witness is still left out if the lab has only a finding that is joined with its own. The folder is unchanged, so it can be salvaged again once the total is raised.

`TestSalvageLeavesOutTheFindingsThatTheFarHorizonHasPassed` shows it.

Topic: Expiry
