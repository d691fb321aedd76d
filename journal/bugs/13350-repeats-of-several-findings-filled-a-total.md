# 13350. Repeats of several findings filled a total

A model testing real processes found it in [13252's fix](13250-13251-13252-a-finding-kept-too-much.md), before a release. Under a total of 600, one agent repeated ten unconfirmed sightings, and pushed the confirmed bugs out.

**Cause.** Each finding kept up to 128 old plain sightings, however small the total.

**Fixed.** Under a total, a finding keeps them all only up to a 1,024th of it, but at least 4 and at most 128.

**Cost.** Under a total below 131,072, more findings are thinned, and so open to 9510 and its kin. A thousand findings that are repeated at once can still fill such a total.

`TestRepeatsTakeOnlyASmallShareOfATotal` shows it.

Topic: Expiry
