# 3253. A lost 202 that is sent again undoes its retraction

Found by a model that tested from outside. A claim was lost with its disk, and sent again with the same `default_at`. It became another claim, and counted though its agent had retracted.

**Cause.** The node found no earlier attempt, and so placed the request after the retraction.

**Fix.** A request from before the last refill is never moved so. It gets 410. To refuse after every restart was tried, and rightly failed five tests.

**Test.** `TestARequestFromBeforeARefillIsNotMovedPastARetraction`.

Topic: Counting
