# A large pool kept a waiting chain past the heal

A model found this on nine real nodes. With 70,000 claims waiting on each, a chain that crossed nodes was again released a link at a time, and outlasted the 60 s on idle cores.

Rounds of [loans to the root](7001-a-waiting-chain-that-crosses-nodes-outlasts-the-heal.md) are spaced by 1 ms for each waiting claim. That gap was fixed when a round became wanted, so it stayed minutes long after the pool had shrunk to the chain alone.
Now only that moment is kept, and the gap follows the pool's present size.

`TestAChainIsLentOnceTheRestOfALargePoolHasGone` in the simulation fails without it on seeds 1 and 2. The chain now follows the rest in about 4 s.

Topic: The mesh
