# 13053b. If an agent's clock is fast, a request that it retries while its wiped node passes calls can get a second id, and undo its retraction

A model found this on real processes. It is open. [Its case](../../test/open/13053b-a-fast-agents-retry-after-a-wipe-undoes-a-retraction.py) is expected to fail.

An agent's clock is 5 minutes ahead. It observes on one of two nodes that are cut off, and gets 201. The other stops, and its own is wiped, and refills while it passes calls.
The agent retracts, and a late retry of the first request arrives. That gets a second id, ordered after the retraction, so the agent counts again on every node, for good.

**Promise:** all attempts with one default_at name one claim, however late.

**Cause:** internal/publish/guest.go:predatesGuest compares the agent's default_at with a node's clock, so a request from before the wipe looks new to the stand-in.
With CONTROL the agent's clock is right.

Topic: The API, clients and the page
