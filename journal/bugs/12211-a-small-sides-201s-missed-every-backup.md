# 12211: a small side's 201s missed every backup

Found by a model testing real processes. Two nodes of twenty were cut off, and gave 201s between them. The rest made a cut. At the heal the two dropped those claims, so no backup ever had them, though one ran every 3 s. A lone node's 202s were saved.

**Cause.** A node that follows a cut spared only its claims with one copy. A second copy on a node that had missed the cut too was taken for the lab's having seen them.

**Fix.** A node lists what it acknowledges or confirms, until it has a watermark of most of the lab from 2 s later. If it has missed a cut, it spares that list, and the next cut judges those claims after a backup. A list that is overdue goes to the file `unshared`, so it outlasts a restart.

**Not chosen.** To list only what is acknowledged once the split is known would miss its first 5 s. To spare all that came since then, whoever signed it, would bring back much that the lab has dropped.

**Cost.** A node cannot tell whether its last claims got out before the split. Those of about 3 s may have expired in the lab, and then return for one cut. So only a lab that has a policy and a backup keeps the list. It takes 14 bytes for each claim on each of its two holders, and its time was not measured.

**Left.** A claim is not listed if both its holders crash within about 7 s of it, or the lab's first backup or policy comes after the split. A small side that drops by `retain --now` spares nothing.

**Test.** `TestA201FromTheSmallSideOfASplitReachesABackup`.

Topic: Expiry
