# 12113b. If its node is slow on two calls in a row, MCP's guard passes evidence that was recalled from beneath a derivation, so an echo counts

A model found this on real processes. It is open. [Its case](../../test/open/12113b-a-node-that-is-slow-twice-lets-an-echo-past-mcps-guard.py) is expected to fail.

Ann observes a crash with her log, and concludes that it is exploitable. A model reads that conclusion, and calls `observe` on the finding with only her log.
The node is slow, so the call fails and says to try again. The model does, the node is still slow, and the echo counts as a second witness.

**Promise:** a pause never causes a wrong answer. docs/agents.md states this limit.

**Cause:** internal/tools/mcp/beneath.go:searchBeneath goes by what it could read if the call before was slow too, since it cannot tell a slow node from a finding that is too large.
With CONTROL only the first call is slow.

Topic: The API, clients and the page
