# 911. After a split, an expired claim stayed pending for good

Found by a model that read the first fix for [862](862-old-pending-claim-of-a-node-that-is-down.md), which caused it. A claim was accepted on one side of a split, and the other side adopted its stale copy at a cut. It then expired with its parent, and two nodes of five gave 202 for ever.

Nothing is adopted any more. In the first case all five then gave 410, with empty pools. It has no test of its own. The cost is under 862.

Topic: Expiry
