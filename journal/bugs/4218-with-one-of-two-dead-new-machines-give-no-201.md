# 4218. With one of two dead new machines give no 201

Found by a model that tested from outside. With one node of two dead, new machines take no claims and are no second copy, so a lab with three running
hosts gives no 201.

**Steps:** one node of two is down. Enrol and start two machines. Publish on all three that run.

**Right:** 201, as at de97a1f.

**Promise:** "A new node takes no claims until the lab knows of it" (docs/guarantees.md), and every running node does.

**Cause:** Table.farthest wants the dead node as the second lister, and Placement.anyJoined counts it as able to confirm. Only retiring it helps. A
drain, on the other hand, does rest on the two newcomers. CONTROL retires the dead node.

**Not fixed yet.** Left to try: count a new node as known once every running node lists it, without bringing back 3260 and 4038.

Its case is `test/open/4218-with-one-of-two-dead-new-machines-give-no-201.py`.
