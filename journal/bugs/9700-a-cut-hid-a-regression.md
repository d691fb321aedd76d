# 9700. A cut hid a regression

A check that drew one more random number changed the histories of `TestAFarHorizonChangesNoStatusAndLeavesALiveFindingItsWitnesses`, and one then failed: a finding's open count fell from 2 to 1.

**Cause.** A cut chose the sightings to keep by the old resolves alone, since nodes may differ on young ones. That was enough while a resolve went by its date, which leaves the latest sightings open.
At level 5 a resolve lists what it closes. A young one may list an origin's first and last sightings, and not one between that its node lacked. The cut dropped that one, and the bug read as resolved. It needed no far horizon.

**Fixed.** If a young resolve has a list, the sightings that all the resolves together leave open are kept too. A resolve that comes after the marking has its finding decided again.
See `TestACutKeepsTheSightingThatAYoungResolveLeavesOpen`. [A review](../design/expiry-by-cuts.md#a-review-of-remembered-counts) found the same fault in joined findings.

That left 9700b, which [a later rule](9510-9700b-11308-11314-11315-a-cut-thinned-sightings.md) ends.

Topic: Expiry
