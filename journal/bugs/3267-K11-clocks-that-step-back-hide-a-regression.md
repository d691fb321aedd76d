# 3267. Clocks that step back hide a regression

Found by a model that tested from outside. When three clocks of five go back a minute, a right default_at is moved back too, and hides a regression.

**Steps:** resolve a bug. Restart three hosts of five a minute slow. Observe the bug on a host whose clock is right, with that clock's default_at.

**Right:** the bug is open again.

**Cause:** the node moves a right `default_at` to the time of most hosts, and a resolve and an observation are ordered by their dates alone.

**Not fixed yet.** Left to try: have an observation follow the resolves that its node had accepted by then, whatever their dates. A draft did so and
passed this case, but invented regressions after a refill and after a retracted resolve, so it was left out.

Its case is `test/open/3267-K11-clocks-that-step-back-hide-a-regression.py`.
