# 109. A drain between a collection and the next pull missed an old witness

Found by a model in an earlier reading of the code ([taking-old-claims-back.md](../design/taking-old-claims-back.md)). The peers had dropped a lone witness, and the drained node kept it because a second had come. A pull took old claims only by a separate search, which a link that was in sync did not make.

Cuts removed the cause. Nodes at one cut reconcile by plain union, and a pull from a node at an earlier cut does not count as having its log. So a handover ends only after a pull at the same cut or a later one, and that takes the witness.

No test had tried that moment. `TestADrainAroundACollectionLeavesNoOldWitness` drains before the node has collected, and within a millisecond after. With the rule about earlier cuts switched off, it finds the witness on no peer. Nothing more was changed.

Topic: The mesh
