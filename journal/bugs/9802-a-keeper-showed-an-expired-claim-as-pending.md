# 9802. A keeper showed an expired claim as pending

A model testing real processes found it. A pending relay's keeper was cut off. The relay's own node got it back from a peer, with its parent, and both then expired.
The keeper listed it as pending for good, and answered 202 once the policy had ended, where the others answered 410.

**Cause.** A keeper asks a claim's own node whether it was accepted and has expired. That node listed only the claims that it had accepted from its pool.
Both that answer and the 410 for a stranded claim also went by the horizon in force, which a looser policy takes back.

**Fixed.** A node lists its pending claim however it is accepted. Both answers go by the furthest horizon that the lab has had.

`TestAStoreHasOutlivedAPendingClaimThatAPeerBrought` and `TestAClaimWhoseParentHasExpiredIsStrandedUntilThatIsRestored` show it.

Topic: Expiry
