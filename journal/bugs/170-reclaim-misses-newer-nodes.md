# 170. A reinstalled node did not ask newer nodes for its pending claims

**Found by** a model that checked recorded histories, at d75eae1. A rekeyed node lost its disk, and was installed again from its bundle. Its pending claim had its second copy on a node
that had joined since. The claim stayed at one copy with every gauge at 0, and the next lost disk lost it.

**Cause.** The reclaim of [130](130-damaged-pending-claim.md) took the roster once, at the moment when the loss was found. A rekeyed node knows at its very start that it has run before, when it has only its bundle's records.

**Fix.** For as long as that process runs, each node that appears on the roster is asked too. To wait with the list until the node is ready would have been the other way, but a ready node can still lack the record of a node beyond a split.

**Test.** `TestAWipedNodeAlsoAsksTheNodesThatItLearnsOfLater` printed "never owed by the later node" without the fix.

**Cost.** One short link to each node that joins while that process runs.

Topic: The mesh
