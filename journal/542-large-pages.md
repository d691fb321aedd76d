# 542. Many lists of large bodies kill a node

Found by a model that tested the guards. A page is built before its memory is charged, so one read-only token took a node past 1 GiB.

**It is open.** Its case is in `test/open`. No fix has been tried.
