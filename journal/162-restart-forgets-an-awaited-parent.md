# 162. A restart forgets a parent that a pending claim waits for

Found by a model that read the fixes and tried to break them, at 66d836f. A node that was away held an acknowledged parent, and a peer its pending child. The horizon passed the parent, the running nodes restarted, and the node returned. The parent then read 410 everywhere, and the child waits for ever.

The fix for 153 keeps the list of awaited parents in memory alone, and a node that starts at the cut in force does not mark again. The list could be worked out from the pool at each start.

**It is open.** Its case is in `test/open`. No fix has been tried.
