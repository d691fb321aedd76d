# 6023. A power cut takes the list of stored claims

Found by a model that tested from outside. Two nodes alone had a stored claim. One lost power 3 s or 20 s later, and both came back without `data/`. Exports succeeded without the claim.

**Cause.** Neither the [list](K6-an-export-after-two-disks-are-lost.md#a-later-claim-that-survives) nor the manifest's note is flushed for that claim, so both wait for the kernel.

**Not fixed, and no fix was built.** Left to try: flush both before each 201, at the cost of one more flush in every publish. A flush each second would only narrow it.

Its case is `test/open/6023-a-power-cut-takes-the-list-of-stored-claims.py`.
