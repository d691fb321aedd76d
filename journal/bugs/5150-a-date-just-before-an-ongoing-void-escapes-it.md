# 5150. A date just before an ongoing void escapes it

Found by a model that tested from outside. In a void's first 5 s, a claim that is dated just before its span still counts.

**Cause.** `checkVoids` passed any date within 5 s of the present, so as to leave the requests that were in flight.

**Fix.** That allowance is gone. To keep it for a request with no `at` would let an import that began just before the void go on counting.

**Cost.** A request that is in flight as the span begins gets 422. A moment later it would have been voided.

**Test.** `TestNoDateNearThePresentEscapesAnOngoingVoid`.
With the fix undone at cd7f4c3e, it failed.

Topic: Clocks
