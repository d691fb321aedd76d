# 3460. The only holder reports no lone copy

Found by a model that tested from outside. A keeper did not count the claims of an ephemeral node that then vanished. It now counts them, at the cost of a handover every 2 s.

Test: `TestTheOnlyHolderOfAVanishedNodesClaimAnswersForIt`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: The mesh
