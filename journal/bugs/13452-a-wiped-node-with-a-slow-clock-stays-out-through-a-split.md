# 13452. A wiped node whose clock is 3 s slow stays out through a split that begins during its refill, so its half stops reading: 9 of 9 runs, against 4 of 10 in 0.6.0

A model found this on real processes. It is open. [Its case](../../test/open/13452-a-wiped-node-with-a-slow-clock-stays-out-through-a-split.py) is expected to fail.

A wiped node whose clock is 3 s slow stays out for the whole of a split that begins during its refill, and so its half of the lab stops reading.

**Steps:** as 13102, with a slow clock in place of a fast one. CONTROL gives the node a right clock.

**Right:** both nodes answer reads once the pull has ended. On a crowded machine they did in 0 of 9 runs, against 2 of 2 just before 5e7f0a5a, and 6 of 10 with 0.6.0, which has 9803.

**Promise:** docs/guarantees.md, "Reads go on ... on both sides of an even split".

**Cause:** 5e7f0a5a. mesh/coverage/majority.go:MajorityMoment inherits nothing from a peer whose clock is over a second ahead. Why 0.6.0 often needs no such rule here was not traced.
No small fix is seen: the node cannot tell this from 13101.

Topic: The mesh
