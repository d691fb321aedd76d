# 11416b. If an MCP host loses the answer to `resolve` after it was sent, the model's retry is a second resolve, which closes a regression that came between

A model found this on real processes. It is open. [Its case](../../test/open/11416b-a-resolve-whose-answer-the-host-lost-closes-a-regression.py) is expected to fail.

A model calls MCP's `resolve`. The host gives up and cancels the call just as the answer is sent, and so drops that answer, as the protocol allows.
Another agent hits the bug again. The model, which got no answer, repeats its call. That makes a second resolve, which closes the regression.

**Promise:** while the server runs, a retry gives the same claim and adds nothing. a later sighting reopens the bug.

**Cause:** internal/tools/mcp/repeat.go takes a call for answered once the answer is sent, and a later cancellation does not undo that. isSpent then takes the retry for a new resolve.
With CONTROL the node's reply stalls, so the cancellation comes before the answer.

Topic: Counting
