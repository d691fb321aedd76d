# 13250, 13251 and 13252. A finding that stayed kept too much

A model testing real processes found all three, in the first form of [level 6's rule](../design/a-finding-keeps-its-steps.md), which was never released. That kept every step of a finding that stays.

- **13250.** A nightly summary under one subject kept all its earlier selves, and so every lone claim that they cited.
- **13251.** One agent's repeats of one sighting filled every disk, and no policy without a total freed them. A fault test had shown that, and its load had wrongly been changed to pass.
- **13252.** Under a total, such repeats pushed confirmed bugs out.

**Fixed.** A borrowed derivation, and a plain sighting that is voided or revoked, go as they did before. So do the middle ones of over 128 old plain sightings.
A cut weighs a finding's evidence only if a step that it loses has some, or it loses over 1,024.

`TestAFindingThatStaysLosesWhatCannotStand`, `TestAFloodOfPlainSightingsIsThinnedButStaysOpen` and `TestAPolicyRescuesALabWhoseDisksAreAllFull`, with its own load again, show them.

Topic: Expiry
