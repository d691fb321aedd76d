# 13102. A wiped node whose clock is merely a minute fast stays out through a split that begins during its refill, so its half stops reading; 0.6.0 admits it

A model found this on real processes. It is open. [Its case](../../test/open/13102-a-fast-clock-keeps-a-refill-out-through-a-split.py) is expected to fail.

A wiped node whose clock is merely fast stays out for the whole of a split that begins during its refill, and so its half of the lab stops reading. 0.6.0 admits it.

**Steps:** four nodes. A is wiped, and starts with a clock that is a minute fast. It pulls from B over a narrow line. Meanwhile the lab splits evenly, with A and B together. CONTROL gives A a right clock.

**Right:** A and B answer reads once the pull has ended. It began while B held every log.

**Promise:** docs/guarantees.md, "Reads go on ... on both sides of an even split".

**Cause:** mesh/protocol/host.go:Opened takes A for a sign that B has frozen. A pull has a new link and one heartbeat, so coverage.go:AgesFrom leaves it only B's own watermark.
Nor does the rule of 9803 make up for that, since majority.go:MajorityMoment adds the minute to the age.

Topic: The mesh
