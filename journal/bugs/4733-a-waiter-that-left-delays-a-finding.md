# 4733. A waiter that has left delays a finding

Found by a model that tried to break the fix of [3360](3360-a-stuck-verifier-keeps-its-finding-past-every-patience.md). An agent asked once, and left. The only active
verifier, whose offer had lapsed, then got nothing for up to another patience.

**Cause.** A node cannot tell an agent that has left from one that asks seldom.

**Not fixed yet.** It stays, since 3360 kept a finding from all others for good. Left to try: count a waiter only once it has asked twice.

Its case is in `test/open`.

Topic: The API, clients and the page
