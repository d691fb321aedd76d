# 540. Small relays of one large claim kill a node

Found by a model that tested the guards. A relay is charged for its own bytes, but its reply has its source's text. 2,500 at once took a node past 1 GiB.

**It is open.** Its case is in `test/open`. No fix has been tried.
