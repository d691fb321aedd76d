# 484. Under a policy, a pager believed a side that lacked a fresh claim

Found by a model that tested the clients, and caused by the fix of [470](470-pager-misses-expiry-with-a-node-down.md). A kept finding with old witnesses was reopened by retracting its resolve. That sets no `last_at`, so the pager took all that it had reported on for expirable, and the far side of a split for right about a fall.

The version of [480](480-one-order-for-a-findings-states.md) has the latest clock of any claim that bears on the numbers. The row "reopened" of `TestAFindingExpiresByTheTimeOfItsClaimsAndNotOfItsReport` shows it. It replaced the row of a report with no time at all, which only release 0.2.0 wrote, and then with no time of the report either.

Topic: Watches and the pager
