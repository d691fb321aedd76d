# 11117b. Once the peers that showed a finding through a rebuilding node have been down for a minute, an observation whose only evidence is that finding's id counts as a witness

A model found this on real processes. It is open. [Its case](../../test/open/11117b-an-echo-counts-once-the-peer-that-showed-it-is-a-minute-dead.py) is expected to fail.

An agent reads a new finding through its rebuilding node. The two peers that have it crash, and stay down for over a minute. The node becomes ready.
The agent then publishes an observation whose only evidence is that finding's id. It gets 201, and counts as a second witness once the peers are back.

**Promise:** (such an observation gets 422) and

**Cause:** internal/api/standin.go waits for a peer that has shown something for a minute only, and the node does not remember which ids it has shown.
With CONTROL the finding has spread before the crash.

Topic: The API, clients and the page
