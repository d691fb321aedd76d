# 5060. A power cut before an upgrade makes whole disks count as lost

Found by a model that tested from outside. Three nodes of de97a1f lost power within seconds of a drop, and came back on this release. Each had all its claims, but said that it had lost some, and the lab refused reads.

**Cause.** That release keeps no count of dropped claims in its log, and does not flush the manifest's. The upgrade's rebuild numbered the claims from the stale count, and so found too few.

**Fix.** The old index has the true count. The log is given it before that index is removed.

**What is left.** A disk that is too full for that, or for the old release's commit of the drop, still goes by the manifest.

**Test.** `TestAnEarlierReleasesLastDropIsNoLossAfterAPowerCut`.

Topic: The mesh
