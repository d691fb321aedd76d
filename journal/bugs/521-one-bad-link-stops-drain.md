# 521. One bad link stopped `drain` for good

Found by a model that tested the mesh. A node could not reach its sibling, and asked nobody else. It always dialled the node that was worth most, and remembered no failure.

With two trees a node has no one sibling, and the reported case passed. The cause was still there: a node whose neighbours in the trees can dial it, but which cannot dial them, went round those for ever. `TestADrainGoesRoundPeersThatCannotBeDialled` failed in 12 seeds of 12.

A node that could not be dialled is now the last choice for a minute. It is not left out altogether, since in a small lab it may be the only one. That costs one map entry for each such node.

Topic: The mesh
