# 11103, 11105, 9801b, 13052, 13053. A passed request got a second id

A model testing real processes found them all.

**11103.** A node passed a claim during a rebuild, and was cut off. A minute later its agent retracted, and a retry of the first request was taken for new, and undid that.
A rebuilt disk is not doubted, though it lacks what was passed. A request from before the last passing now gets 503 if it is not held and would need an `after`, unless the node has full coverage.
The manifest notes a rebuild that may have passed calls, so this outlasts a restart. A 410, as after a refill, would also have refused such a request for good where nothing was passed.

**11105.** A node had corrected a `default_at` from its fast clock. The retry was passed, and the stand-in knew nothing of that. A guest now sends the corrections that cover a request, and signs a date that one of them gives.

**9801b.** A signature was lost, and its caller left. The guest took the claim to be on its stand-in, so the retry did not find it there, and the takeover then stored it too.
After a failure, signed claims are now given to the stand-in as well.

**13052.** The fix of 11103 held only at home, so a retry through another stand-in still undid a retraction. Each call now carries the latest `default_at` that the guest has signed for any other peer.
The stand-in gives the same 503 up to that, whatever its coverage, since a guest that rebuilds is never covered.

**13053.** That fix also compared the agent's `default_at` with the node's clock, so a fast agent's request looked new. The guest now remembers the dates that it has signed.
The manifest's time gets the 10 minutes that a date may be ahead. So the 503 can also meet a new request of those minutes, if its agent's own later claim overtakes it.

**Left.** If the first attempt followed a retraction, and the node lacks both, a retry at home gets an id with no `after`. That retraction withdraws it, so no count changes.

See the tests in `internal/api/guests_retry_test.go`. `TestPassedPublishesEqualDirectOnes` compares a guest with a ready twin through random faults.

Topic: The API, clients and the page
