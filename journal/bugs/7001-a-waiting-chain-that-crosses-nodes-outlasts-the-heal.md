# 7001. A waiting chain that crosses nodes outlasts the heal

One of nine nodes in three zones is cut off, and its agent observes. Agents on the other eight relay that id from one to the next, 8,000 times, and each relay is pending.
At 8f388021, 60 s after the heal, all nodes held 6,142 of the 8,001 claims, and had used 1.4% of a core each. That is one run, on a busy machine. The fifth promise wants them all by then.

**Cause.** A pending claim is only on its node and one keeper, and pulls bring only accepted claims. So each link is released only after a trip between nodes.
A small lab with no zones hid this, since its first root keeps every pending claim.

**Fix.** Five seconds after its trees have grown or its pool has shrunk, a node asks the first root which of its pending claims that holds, and lends it the rest. The root then releases the chain in one step.
It holds them in transit, so no promise rests on them, and a root of 0.5.0 does the same. A node waits for a heal or an overload to end first, and does not ask twice about the same claims.

| Turned down, and not built | Why |
| --- | --- |
| Sending each pending claim to the root as it is published | The root of one side of a split is not the lab's afterwards. |
| Lending once a node sees its own pool trickle | Among 800 nodes, each has a link or two of the chain, and sees nothing until its turn. |
| Lending all the time | A lab with a few claims whose parent never comes would keep a link from each node to the root. |
| Passing them up the tree | An inner node drops what it forwards while its link is busy, and each lost link costs a trip. |

On real nodes, beside other work, all held the chain 6 s after the heal. c19e5e64 held 4,376 claims after 60 s. Each is one run.
`TestAWaitingChainThatCrossesNodesIsReleasedAtOnce` replaces the case.

**What it costs.** Lent claims take up to half of the first root's pool, or all of it on a root of 0.5.0. `pending purge` on their own node leaves them there.
Claims from before the horizon are not lent, so a chain of those is as slow as it was.

**Review.** A model that had not written it tried it on real nodes in three zones, and judged the simulated test as strict as the case about what is released, though it has 2,000 links and no real store.

- Loans had no bound. Four nodes of one zone each held 70 claims in pools with room for 243. One restart elsewhere took the root from 70 to 243, and its own agent got 507.
  A root now borrows only while half its pool stays free, and stopped at 121. Each is one run. Past that, a chain is as slow as it was, and its claims are not offered again until they change.
- A root was cut off or killed while the claims that it had borrowed were accepted and expired. In 10 runs none came back, and each lent copy went.
- In 2 of those runs the root still gave 202 for expired claims of which it was the keeper, when the run ended 25 s and 80 s after the heal. The others gave 410.
  0.5.0 did so in 7 runs of at most 18, after 25 s, so lending is not the cause. The cause was not found.

Topic: The mesh
