# 4242. A moved joined pager misses a regression

Found by a model that tested from outside. A joined pager that is moved never pages a regression, if the resolve is dated by its fix and is on a
finding that was linked meanwhile.

**Steps:** `watch --open --joined --state` pages a bug, seen in a build of an hour ago. Stop it. Agents link another finding to the bug, and resolve
that one, dated by a fix of ten minutes ago. The joined open count is 0. Two agents see the bug in a new build. Start the pager on another node.

**Right:** a second page, as when the resolve is dated now (what the fix of 3365 left).

**Promise:** "Started again, on any node, it reports only what rose or fell meanwhile"; a regression rises again (watch --help).

**Cause:** cameWithMember (tools/notify/joined.go) takes a new member's resolve for an old one if its `at` is before the reported last_at. The recipe
now dates a resolve by its fix, and sightings count by built_at, so that is the usual case. noteGroup then marks it as seen for good.

**Fix:** a new member's resolve is taken for an old one only if nobody has seen the bug since its report. The cost is a repeated page where an old
resolve joins, and the bug is seen again, all while the pager has no place.

**Test:** `TestAnUnseenRegressionPagesThoughItsResolveCameWithANewMember`, which failed before.

Topic: Watches and the pager
