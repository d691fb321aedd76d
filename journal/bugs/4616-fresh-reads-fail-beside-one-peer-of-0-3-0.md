# 4616. Fresh reads fail beside one peer of 0.3.0

Found by a model that tested from outside, in the fix for [309](309-three-limits-of-a-fresh-answer.md). In a lab of two whose other node runs 0.3.0, every fresh read gets 503, since that release answers no poll.

**Kept.** The 200 that it replaces heard from nobody, and was 309. Larger labs already refuse so beside 0.3.0, the manual says it, and the upgrade ends it. Plain reads go on.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: The mesh
