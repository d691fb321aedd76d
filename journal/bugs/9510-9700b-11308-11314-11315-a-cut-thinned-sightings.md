# 9510, 9700b, 11308, 11314 and 11315. A cut thinned a kept finding's sightings

A model testing real processes showed each of these. 9510 and 9700b had been known by reading.

| No. | What showed |
| --- | --- |
| 9510 | A node that was cut off resolved a bug without having seen one sighting. The lab had dropped that one, so the bug stayed closed. |
| 9700b | After a cut, retracting a mistaken resolve reopened nothing. |
| 11314 | A node that had missed a drop brought back a sighting which a later resolve could not list, and reopened the bug. |
| 11315 | A restore did the same, for good. |
| 11308 | A cut with a dozen old claims to judge took 1.2 GiB, since one was joined with a finding of 2.4 million runs, or that finding was resolved. |

**Cause.** A resolve lists the sightings that its node holds. A cut kept only each origin's first and last plain sightings, and those that the resolves so far left open.
That guesses which ones a later resolve, retraction or restore will need, and the guess took an evaluation of the whole finding. A group's count took one too.

**Fixed.** From feature level 6, a finding of which any claim stays keeps all its standing sightings until the far horizon, unless over 128 plain ones are old. [The decision](../design/a-finding-keeps-its-steps.md) has the cost.
At every level, a cut counts a group by its fold, as reads do.

**Left.** Past the far horizon, and in such a flood, sightings still go, so these bugs remain there. [A fix for 11314 and 11315](13200-a-span-under-a-total-hid-regressions.md) was taken out. A cut still loads all of a finding that has a flood and a resolve, or that loses a claim with evidence. A cut below level 6 keeps what it did.

`TestAFindingThatStaysIsAsOpenAsIfNothingHadExpired` and `TestACutDoesNotLoadAllOfALargeFinding` show them.

Topic: Expiry
