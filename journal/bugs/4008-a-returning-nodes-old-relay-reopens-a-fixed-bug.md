# 4008. A returning node's old relay reopens a fixed bug

Found by a model that tested from outside. Under a total, a node was cut off until the far horizon had passed a bug and its resolve. Its own sighting and relay then brought the bug back without the resolve, and it paged once before the next cut.

**Cause.** The fix of 3520 has it offer those claims, where it used to drop them unseen.

**Still open.** The lab has forgotten the resolve, so nothing tells this from a bug that was never fixed. We kept the fix of 3520, since a loss is worse than a false page. Left to try: keep resolves past the far horizon while a node that was away at their time is still on the roster.
