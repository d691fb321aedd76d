# 710. A node that could not dial had no second copies

Suspected by a model that read the fix for [503](503-backlog-on-a-one-way-link.md), and reproduced by another. A node behind a firewall that lets connections in and none out was ready, and in sync through its peers' pulls.
But every publish got 202, it could not be drained, and after a wipe it never got its pending claims back.

**Cause.** The node that wants a copy had to dial the link for it. Only repair links had a call back.

**Fix.** When such a dial fails, and that peer has opened any link to this node, the node sends a `CallBack` for a copy link. The peer dials one whose Hello says that the dialler keeps the copies,
and the node uses it in place of its own dial. Publishes, handovers, audits and reclaims all go by those links.

**Tests.** `TestANodeThatCannotDialGetsSecondCopiesAndDrains` printed "not stored within 2s" without the fix, for roots and leaves in labs of 3 and 30. `TestANodeThatCannotDialGetsItsPendingClaimsBack` has the reclaim.

**Cost.** A new flag in Hello and one in CallBack. The last release skips both, opens a repair link instead, and so keeps no copies for such a node. Each such link waits for one dial to fail, which takes up to 1.5 s, so a first publish may still get 202.

Topic: The mesh
