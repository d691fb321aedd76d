# 344. Expired claims were announced again

Found by the history checker, in four long seeds of 0.2.0. Each node had its own horizon, so one took back from a peer what it had just dropped, and its feed repeated that.

With [cuts](../design/expiry-by-cuts.md) a node takes only young claims from a peer at an earlier cut. [expired-claims-that-came-back.md](../design/expired-claims-that-came-back.md) has the exceptions that were found and removed after that, and the seeds.

`TestANodeThatMissedCutsBringsNothingBackAndAnswersLate`, `TestOnlyYoungClaimsCrossToALaterCut` and `TestALateSecondCopyBringsNothingBack` cover it, and the checker looks for it in every test of `retain_test.go`.
Other ways back are in [004](004-expired-claims-come-back.md) and [166](166-a-late-old-claim-goes-and-returns.md).

Topic: Watches and the pager
