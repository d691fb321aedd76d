# 11006b. A request that is retried while its wiped node passes calls, and the first attempt's other holder is down, can get a second id that does not stand

A model found this on real processes. It is open. [Its case](../../test/open/11006b-a-retry-through-a-guest-gets-a-second-id.py) is expected to fail.

An observation that was ordered after its agent's retraction gets a second id if it is retried on a node that is refilling and passes its calls, while the holder of both is down.

**Steps:** five nodes hold a bug. Two are cut off. On one its agent retracts, and observes again with a `default_at` from a clock that is 1 s slow: two 201s. Both nodes stop,
the first loses its disk, and the split heals. While the first refills, the agent sends the observation again, as after a lost reply. Then the second node returns.
CONTROL has it return before the retry.

**Right:** the retry gets the first id or is refused.

**Promise:** The count stays right, but the id that the agent holds is withdrawn, and one request has made two claims.

**Cause:** a passed request is judged by what the stand-in holds (internal/publish/order.go), and the stand-in does not know that the guest's node still owes.

Topic: The API, clients and the page
