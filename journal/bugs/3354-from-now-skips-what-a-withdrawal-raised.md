# 3354. `--from now` skipped a bug that a withdrawal had raised during a refill

Found by a model that tested from outside. A bug that rose by a revocation or a retraction after the start was never paged.

The node asked a peer only whether the witnesses were old. A peer must vouch for every claim of such a finding, and one that a record touches is never said to have stood. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestARefilledStoreDoesNotSayThatWhatAWithdrawalRaisedHadStood`.

Topic: Watches and the pager
