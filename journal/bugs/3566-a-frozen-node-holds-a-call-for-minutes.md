# 3566. A frozen node holds a call for minutes

Found by a model that tested from outside. A call to a frozen node takes 90 s in Python, and 2 to 4 minutes in a command, where the manual gives 60 s
and 15 s of retries.

**Steps:** stop a node with SIGSTOP. Run `echomem observe`, `echomem resolve CLAIM` and Python's `observe`.

**Right:** each has failed within 80 s.

**Promise:** "Both clients retry a call for 15 s ... A frozen node is a time-out after at most 60 s of silence" (docs/agents.md)

**Cause:** Client.retry in client/client.go and Transport.retry in Python begin the time for retries only when the first attempt has failed, so a
time-out is always tried again in full. `resolve`, `--stale` and MCP's reads also ignore the failure of a first call, and make the next.

**Fix:** after a time-out the node has only the time for retries to start its answer, so a call ends within 75 s in Go and 60 s in Python. Not
retrying at all was simpler, but would fail a call whose only fault is a dead connection from the pool. `resolve` stops if no node answered its first
call, and the calls that only fetch a warning get 10 s. The cost: a node that needs over a minute, and then over 15 s, is given up on.

**Test:** `TestAFrozenNodeHoldsACallForOneTimeOutAndTheTimeForRetries` (120 s before), `TestACallOutlastsOneDeadConnection` and
`test_a_frozen_node_gets_only_the_time_for_retries_after_a_time_out`.

Topic: The API, clients and the page
