# 5965. On a refilling node, a fast resolve hid a sighting

Found by a model that recorded clients' requests under faults. A wiped node that was still catching up took a resolve dated a minute ahead, and then a sighting. The bug stayed closed.

**Cause.** To learn which resolves it had heard, the node asked what the lab may have had at that time. During a first fill the least answer to that is nothing.

**Fix.** It asks what its own store had reached, which the record of arrivals knows during a fill too. A request from before the resolve came is still not moved.

**Test.** `TestANodeInItsFirstFillKnowsWhichResolvesItHadHeard`.

Topic: Counting
