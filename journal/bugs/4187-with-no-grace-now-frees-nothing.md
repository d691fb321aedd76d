# 4187. With no grace --now frees nothing

Found by a model that tested from outside. With one node of two dead, `retain --grace 0s --now` dropped nothing. No release had this.

**Cause.** `--now` lifted the need for a majority for one grace, which was less than a cut takes.

**Fix.** It also lifts that for up to an hour, until the policy's first cut and while the disk is full.

**Test.** `TestNowLetsAMinorityDropThoughItsPolicyHasNoGrace`.

Topic: Expiry
