# 385. A wiped node was ready and empty while its peers waited for new keys

Found by a model that read the fixes. Two nodes of three were rekeyed and stopped. The third lost its `data/`, and was ready at once with 0 of 1,000 claims.

The two were marked as joining, so it had nobody to wait for. The cause, fix and cost are those of [159](159-drop-ignored-a-rekeyed-node.md).

Without the fix, `TestAWipedNodeWaitsForPeersThatAreBeingRekeyed` printed "alone and empty, it is ready".

Topic: The mesh
