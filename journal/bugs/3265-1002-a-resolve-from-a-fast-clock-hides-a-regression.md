# 3265. A resolve from a fast clock hides a regression

Found by a model that tested from outside. A resolve hides a later regression if its program's clock is fast, or if one host of two has a wrong clock
(K15).

**Steps:** resolve a bug on one node, and then observe it on the other. Send that again. Resolve and observe once more, and restart.

**Right:** the open count goes 0, 1, 0, 1, and each request that is sent again is the same claim.

**Cause:** a resolve and an observation are ordered by their dates alone.

**Not fixed yet.** Left to try: have an observation follow the resolves that its node had accepted by then, whatever their dates. A draft did so and
passed this case, but invented regressions after a refill and after a retracted resolve, so it was left out.

Its case is `test/open/3265-1002-a-resolve-from-a-fast-clock-hides-a-regression.py`.
