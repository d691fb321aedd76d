# 8553: a restore put every pool into one

Found by a model testing real processes. Seven nodes with small pools held 1,050 pending claims. A restore brought back 769, and exited with 1. Through any other node it took the same first ones.

**Cause.** A backup has the pending claims of every node, and a restore imported them all into its own node's pool.

**Fix.** A restore imports them with `any_pool`. The node then offers what it has no room for to the others, beginning with each agent's own.
It uses the request by which a drain has a peer adopt claims, so the protocol is unchanged, and the taker finds the second copies.

**Not chosen.** The first form sent a piece again once it had been refused. By then the second copies of what had fitted could fill the other pools, and one run in six failed.
Skipping what some pool has already would make the operator restore through one node after another. Sending each page back to the node that it came from fails in a lab that was founded again under other names.

**Cost.** Nothing where one pool is enough. Otherwise each 256 KB that moves on takes a handshake. The restore's node is left with a full pool, and refuses new pending claims until some are released.
Copies of the earlier claims still compete with the later ones, so a lab whose pools were nearly full may refuse some. The restore then fails, and says to raise `pending_bytes`.

**Test.** `TestARestoreGivesOtherNodesThePendingClaimsThatItsOwnHasNoRoomFor`.

Topic: Running a lab
