# 4218. With one of two dead new machines give no 201

Found by a model that tested from outside. With one node of two dead, new machines take no claims and are no second copy, so a lab with three running
hosts gives no 201.

**Steps:** one node of two is down. Enrol and start two machines. Publish on all three that run.

**Right:** 201, as at de97a1f.

**Promise:** "A new node takes no claims until the lab knows of it" (docs/guarantees.md), and every running node does.

**Cause:** Table.farthest wants the dead node as the second lister, and Placement.anyJoined counts it as able to confirm. Only retiring it helps. A
drain, on the other hand, does rest on the two newcomers. CONTROL retires the dead node.

**Still open.** We built the fix: where only two nodes have joined, one lister is enough and a newcomer is a second copy. This case then held, with 201 on all three.
But the case of [3456](3456-a-new-node-that-one-peer-knew-is-forgotten.md) in a lab of two then gave "404 at 2/2 for a claim that got 201 on a node that still runs". That is worse, so the fix was not kept.

The survivor and the newcomers hear the same whether the silent node is dead or cut off. If it is cut off, and the survivor is installed again beside it, those two hear the same as after any lost disk in a lab of two.
One of the two sides must therefore wait for the operator. Retiring a dead machine is a step that is due anyway, and the newcomers' 503 names it.
`TestNewcomersBesideOneOfTwoGive201OnceTheOtherIsRetired` follows that advice.

Its case is `test/open/4218-with-one-of-two-dead-new-machines-give-no-201.py`.

Topic: The mesh
