# 509. With a policy, 160 nodes do not agree within 60 s of a heal

Known from an earlier check. At 8ea00bc there were 150 digests after 61 s, and every node refused reads. The machine was crowded, and the case wants a quiet one, so the figure is in doubt.

**It is open.** Its case is in `test/open/long`. No fix has been tried.
