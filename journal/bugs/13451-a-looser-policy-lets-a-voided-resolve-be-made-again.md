# 13451. Once `retain --all` has taken the horizon back, repeating a voided `resolve --at` that a total dropped gets a new id and closes the bug again; 0.6.0 refused the first

A model found this on real processes. It is open. [Its case](../../test/open/13451-a-looser-policy-lets-a-voided-resolve-be-made-again.py) is expected to fail.

A voided `resolve --at` that a total has dropped closes its bug again, if the same command is repeated after the policy was loosened.

**Steps:** as 13201, but the bug is older than the horizon, so the resolve gets a later id (0.6.0 refuses it with 410). It is voided by id, and the far horizon drops it.
The operator runs `retain --all`. The agent's job runs the very same command: exit 0, a second id, and the open count falls from 2 to 0. CONTROL keeps the policy, and the repeat is refused.

**Promise:** docs/expiry.md: "If a void of that agent may name an expired attempt of it, it gets 410".

**Cause:** internal/publish/resolve.go:checkVoidsByName returns early if the fix is not before the present horizon, which a looser policy takes back.
Fix to try: use max(s.LabHorizon(), s.Registry.View().Loosened(r.Now)), as order.go:afterOf does for a default_at.

Topic: Expiry
