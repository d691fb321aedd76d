# 3566. A frozen node holds a call for minutes

Found by a model that tested from outside. A call to a frozen node takes 90 s in Python, and 2 to 4 minutes in a command, where the manual gives 60 s
and 15 s of retries.

**Steps:** stop a node with SIGSTOP. Run `echomem observe`, `echomem resolve CLAIM` and Python's `observe`.

**Right:** each has failed within 80 s.

**Promise:** "Both clients retry a call for 15 s ... A frozen node is a time-out after at most 60 s of silence" (docs/agents.md)

**Cause:** Client.retry in client/client.go and Transport.retry in Python begin the time for retries only when the first attempt has failed, so a
time-out is always tried again in full. `resolve`, `--stale` and MCP's reads also ignore the failure of a first call, and make the next.

**Not fixed yet.** Left to try: count the time for retries from the first attempt, and stop after a first call that times out.

Its case is `test/open/long/3566-a-frozen-node-holds-a-call-for-minutes.py`.
