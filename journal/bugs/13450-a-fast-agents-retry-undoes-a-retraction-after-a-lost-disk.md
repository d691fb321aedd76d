# 13450. After a lost disk, a late retry from an agent whose clock is 2 minutes fast still undoes its retraction, at a stand-in and at home; so it does in 0.6.0

A model found this on real processes. It is open. [Its case](../../test/open/13450-a-fast-agents-retry-undoes-a-retraction-after-a-lost-disk.py) is expected to fail.

After a lost disk, a late retry from an agent whose clock is fast still undoes that agent's retraction, at a stand-in and at home. So it does in 0.6.0.

**Steps:** an agent's clock is 2 minutes ahead. Its node is cut off, takes an observation, and loses its disk. During the refill the agent retracts, and then a late retry of the observation arrives.
It gets 201 and is ordered after the retraction, so the agent counts again on every node. With AT_HOME=1 both come once the node is ready. CONTROL gives the agent a right clock, and the retry is refused.

**Promise:** api.md, Retries: a possible retry from before a refill is refused. d7282694 made that hold "by any clock" only for a rebuild.

**Cause:** internal/publish/guest.go:predatesGuest, and order.go:predatesRefill and predatesProcess, compare the agent's default_at with a time of the node's. It may be up to 10 minutes ahead.
Fix to try: where a claim would be moved past its agent's opposite one (afterOf), add MaxAhead to the refill's time, as api/passing.go:passedUntil now does. That refuses more for 10 minutes.

Topic: The API, clients and the page
