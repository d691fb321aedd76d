# 11301 and 11303. A cut chose the givers of evidence unlike reads

A model testing real processes found both, under a total.

- **11301.** Bob gave Ann's old core file under a joined subject. A drop took her sighting, and the group's `own_evidence` rose from 1 to 2.
- **11303.** Ann's first sighting with evidence was retracted, and her latest repeated Bob's. A drop kept the retracted one and took her second, so she looked like a copier.

**Cause.** Reads weigh a group's evidence as one, and count only claims that stand. A cut weighed one finding at a time, and ignored statuses.

**Fixed.** From feature level 6, a cut weighs a group too, and also keeps an origin's first standing claim with evidence of its own.

**Cost.** A group that crosses the far horizon has its evidence read once more, and a finding whose evidence is weighed is evaluated.

`TestNoDropMakesAJoinedCopierAWitness` and `TestNoDropMakesACopierOfAWitnessWhoHasRetracted` show them.

Topic: Expiry
