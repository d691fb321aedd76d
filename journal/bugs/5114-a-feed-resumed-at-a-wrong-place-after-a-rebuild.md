# 5114. A feed resumed at a wrong place after a rebuild

Found by a model that tried to break the fix of 3564. A follower that had missed expired claims repeated old ones, and got no 410.

**Cause.** That of [5401](5401-a-foreign-event-id-fitted-a-gap.md). Across 16 segments any stamp fitted.

**Fix.** The same.

**Test.** The same.

Topic: Watches and the pager
