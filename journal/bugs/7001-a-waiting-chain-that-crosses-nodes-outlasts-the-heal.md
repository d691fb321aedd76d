# 7001. A waiting chain that crosses nodes outlasts the heal (open)

One of nine nodes in three zones is cut off, and its agent observes. Agents on the other eight relay that id from one to the next, 8,000 times, and each relay is pending.
At 8f388021, 60 s after the heal, all nodes held 6,142 of the 8,001 claims, and had used 1.4% of a core each. That is one run, on a busy machine. The fifth promise wants them all by then.

**Cause.** A pending claim is only on its node and one keeper, and pulls bring only accepted claims. So each link is released only after a trip between nodes.

Its case is `test/open/long/7001-a-waiting-chain-that-crosses-nodes-outlasts-the-heal.py`.

Topic: The mesh
