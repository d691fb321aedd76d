# 3267. Clocks that step back hide a regression

Found by a model that tested from outside. When three clocks of five go back a minute, a right default_at is moved back too, and hides a regression.

**Steps:** resolve a bug. Restart three hosts of five a minute slow. Observe the bug on a host whose clock is right, with that clock's default_at.

**Right:** the bug is open again.

**Cause:** the node moves a right `default_at` to the time of most hosts, and a resolve and an observation are ordered by their dates alone.

**Fix.** A node [dates an observation after the resolve that it had heard](../design/dating-by-what-was-heard.md). That entry has what is left: an observation with `at`, `built_at` or a `run`, or from a node that has yet to hear of the resolve.

**Test.** `TestNoClockHidesARegression`.

Topic: Clocks
