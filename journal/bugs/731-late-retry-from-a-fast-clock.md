# 731. In a refill, a late retry from a fast clock makes a second claim

Found by a model that read the fix for [730](730-late-retry-during-a-refill.md). An agent's clock was 20 s ahead of its node's. It observed, and the node was wiped and started within those 20 s. During the refill the agent observed again and retracted.
A late attempt of the first request then got a second id, and the count was 1 for 0.

The node tells an old request by its `default_at`, and this one is after the node's start. A new request from an agent with a right clock has the same bytes, at the same moment.

A `default_at` may be ten minutes ahead, so the exact rule is to refuse all that are dated up to ten minutes after the start, until the disk is trusted. Every client sends one. A node that is new, or rebooted in a split, would then take no
observation for ten minutes, against the promise that a node which is catching up takes publishes. We did not build it. Agents run on their node's machine by default, and share its clock.

**Fixed** by a narrower rule. A late retry does harm only if the node moves it past a retraction, and a new request from a right clock seldom needs moving. So while its disk is doubted, a node gives 503 to a `default_at` that it would have to move, unless it holds that claim. The price: an agent with a slow clock that retracts and observes at once waits for the refill. `TestADoubtedDiskMovesNoRequestPastARetraction` got an id before.

Topic: Clocks
