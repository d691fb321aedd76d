# 1030. No policy bounded the store

Found by a model. The default policy kept half to four fifths of old claims for good, and 2% of retractions alone kept 15%.

**Cause.** A finding that counted stayed whole, one that was still reported kept every witness, and a chain of citations kept all its links.

**Fix.** [`retain --total` and `--reach`](../design/a-store-that-levels-off.md). `TestATotalWithReachLevelsOff` and `TestATotalThroughFaults` hold it.

**Still open.** Retractions stay for good. Once one had gone with its claim, a lab in which that line was withdrawn and one which never saw it would hold the same claims, and importing it again must count only in the second.
So no store is both bounded and proof against that. Nothing was built.

Topic: Expiry
