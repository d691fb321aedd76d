# 3308. A bad sector among expired claims stopped all reclaiming

A model that tested from outside found it. The log never shrank, and the node was unwritable once a second.

**Cause.** A reclaim ended at its first read error, which was taken for a failed write. The mender saw no lost claim, and left the file.

**Fix.** A reclaim leaves a damaged file to the mender, which replaces it, and goes on with the others. See [gaps in a log](../design/gaps-in-a-log.md).

**Test.** `TestABadSectorAmongDroppedClaimsHoldsUpNoReclaim`, which failed before the fix.

Topic: The store
