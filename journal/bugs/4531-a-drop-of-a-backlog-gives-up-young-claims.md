# 4531. A drop of a backlog gives up young claims

Found by a model that tested from outside, before any release had it. A read error that passed lost 6 of 60 young claims.

**Cause.** An unread sector went with the first drop of any later record. But a backlog lies after claims that are younger.

**Fix.** It also waits until the horizon has passed the time at which it was written, or else the node's start. Meanwhile it is listed as in [4530](4530-a-passing-read-error-makes-expired-claims-pending.md). So a damaged file keeps its room for longer.
If the index is rebuilt just as the error passes, expired claims in that sector return until the next drop.

**Test.** `TestADropOfLaterRecordsGivesUpNoYoungClaimInABadSector`.

Topic: Expiry
