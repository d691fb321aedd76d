# 3265. A resolve from a fast clock hides a regression

Found by a model that tested from outside. A resolve hides a later regression if its program's clock is fast, or if one host of two has a wrong clock
(K15).

**Steps:** resolve a bug on one node, and then observe it on the other. Send that again. Resolve and observe once more, and restart.

**Right:** the open count goes 0, 1, 0, 1, and each request that is sent again is the same claim.

**Cause:** a resolve and an observation are ordered by their dates alone.

**Fix.** A node [dates an observation after the resolve that it had heard](../design/dating-by-what-was-heard.md).

That left an observation with a `built_at` or a `run`, and so every imported log (3265b). The node now signs into such a claim the date of the resolve that it had heard. That entry has what is left.

**Test.** `TestNoClockHidesARegression`.

Topic: Counting
