# 543. Many slow watches kill a node

Found by a model that tested the guards. Each watch holds a batch of events that no budget pays for, and 2,000 took a node past 1 GiB.

**It is open.** Its case is in `test/open`. No fix has been tried.
