# 13201b. Once an agent's voided resolve has expired, its new resolve with a fix from that time gets 410, and another agent must make it

A model found this on real processes. It is open. [Its case](../../test/open/13201b-an-expired-void-refuses-a-new-resolve.py) is expected to fail.

An agent's resolve is voided, and a total later drops it. The agent then resolves the bug anew, with the same time of the fix and another body, and gets 410. Only another agent can make that resolve.

**Promise:** (a void withdraws an origin's claims in a span or by name, and no later ones), and docs/triage.md, by which `resolve --at` takes a fix from before the horizon.

**Cause:** a void names only ids and a range of dates, so internal/publish/resolve.go takes every resolve of that agent with a fix in that range for the one that has expired.
With CONTROL another agent resolves.

Topic: Expiry
