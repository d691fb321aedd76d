# 5130. A side that stood back shunned quick peers for a minute

Found by a model that tested from outside, and bred by [standing back](../design/standing-back.md). Two nodes of five lacked 90,000 claims. The first peer to come back was behind 3 Mbit/s, and two quick ones followed.
The two were ready after 57 s, where they had taken 6 to 18.

**Cause.** The first node of a side took the whole other side for one link, and kept its slow peer. Its trickle kept the second standing back.

**Fix.** While over 4,096 claims are left, the first node changes a starved pull as any node did before, with twice the patience each time. No other pull can replace a smaller one, so it does not look then.

**Cost.** Where the link is shared, that one node lists its ids again a few times.

**Test.** `TestASideThatStandsBackFindsAQuickPeer`.

Topic: The mesh
