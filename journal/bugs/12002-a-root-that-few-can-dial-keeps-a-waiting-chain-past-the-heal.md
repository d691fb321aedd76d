# 12002. If most nodes reach the first root only through another, a waiting chain that crosses nodes is released a link at a time and outlasts the 60 s on idle cores

A model found this on real processes. It is open. [Its case](../../test/open/long/12002-a-root-that-few-can-dial-keeps-a-waiting-chain-past-the-heal.py) is expected to fail.

If most nodes reach the first root only by way of others, a waiting chain that crosses nodes is released a link at a time, and outlasts the 60 s on idle cores.

**Steps:** nine nodes in three zones. The first root is cut off, and its agent observes. Agents on the other eight relay that id from one to the next, DEPTH times, and each
relay gets 202 `pending`. The root's link to the node that has stood in for it heals, so all nodes are joined by two-way links. CONTROL heals all its links.

**Right:** within 60 s all nodes hold the whole chain.

**Promise:** ("joined by any path of two-way links") and The known rest of 7001 needs a root that is half full, or a horizon; 11001 needs a large pool.

**Cause:** mesh/copies/pending/gather.go:begin lends only to tree.Pair.Root, by a direct dial, and goOn gives the round up when that fails. No other node is tried,
nor are loans passed up the tree.

Topic: The mesh
