# 522. `drain` waited for the one peer that was refilling

Found by a model that tested the mesh. A wiped neighbour took 100 s to refill, and a drain waited for it beside ten hosts that had everything. "I do not have the log yet" counted as progress, so the same peer was asked every 50 ms.

The reported case passed with two trees only because another neighbour happened to be picked. `TestADrainDoesNotWaitForPeersThatAreRefilling` wipes half of a node's children, and failed in 12 seeds of 12.

A peer is now *behind* once it has lacked the log for 2 s, or at once if it was not ready when the link opened. A drain then dials others. It still asks those that are behind, in turn, since with a large backlog all are, and any may finish first. The pool is sent only to a peer that has the log, or each one that was tried would keep a part.

A flag in the answer that says "refilling" was considered. It would have missed a ready peer that cannot pull from this node. The node's own handover is unchanged: in a heal every peer is behind, and more dials would only add to the load.

The cost is one more round trip in a drain.

Topic: The mesh
