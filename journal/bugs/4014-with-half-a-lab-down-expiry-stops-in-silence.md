# 4014. With half a lab down expiry stops in silence

Found by a model that tested from outside. With two of four nodes dead, the others were ready and held 3,700 claims under `--claims 50`. Nothing said why. No release had this.

**Cause.** Only a majority drops since 3521, and that rule came with no warning.

**Fix.** The status warns of it, and names both ways out.

**Test.** `TestHalfALabSaysThatExpiryWaitsUntilTheRestIsRetired`.

Topic: Expiry
